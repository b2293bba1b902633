package io.freshet.migrate;

import io.freshet.catalog.Reference;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.InheritedOrders;
import io.freshet.plan.Plan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Release 0.1.0 did not note which columns a view's query had seen. When an input was replaced, it put a projection over the
 * input's scan that gave the earlier columns in their places. A query's own projection can look the same, so the plan allows
 * several readings, and binding the query by each shows which one is right.
 */
public final class LostMeanings {
    private static final int MAX_READINGS = 256;

    private LostMeanings() {}

    /** What the names in a view's query may have meant. */
    public static List<List<Reference>> readings(ViewDef view) {
        if (hasOneReading(view)) {
            return List.of(view.meanings());
        }
        List<List<Reference>> readings = List.of(List.of());
        for (Reference known : view.meanings()) {
            List<Reference> choices = choices(known, view.plan());
            readings = readings.stream()
                    .flatMap(reading -> choices.stream()
                            .map(choice -> Stream.concat(reading.stream(), Stream.of(choice))
                                    .toList()))
                    .limit(MAX_READINGS + 1)
                    .toList();
        }
        if (readings.size() > MAX_READINGS) {
            throw unclear();
        }
        return readings;
    }

    /** Of the definitions that the readings gave, the one that takes each result from the same columns as the stored plan. */
    public static ViewDef choose(ViewDef stored, List<ViewDef> bound) {
        List<ViewDef> alike = bound.stream().map(ViewDef::plan).distinct().count() == 1
                ? bound
                : bound.stream()
                        .filter(view -> origins(view.plan()).equals(origins(stored.plan())))
                        .toList();
        if (alike.stream().map(ViewDef::plan).distinct().count() != 1) {
            throw unclear();
        }
        return alike.getFirst();
    }

    /** One of the meanings of a view that fails, and so loses the plan that could tell which columns it took from another view. */
    public static Reference withoutPlan(ViewDef view, Reference known) {
        return hasOneReading(view)
                        || choices(known, view.plan()).stream()
                                .allMatch(choice -> namesOf(choice).equals(namesOf(known)))
                ? known
                : known.without(Set.of(known.relation()));
    }

    private static List<String> namesOf(Reference reference) {
        return reference.columns().stream().map(Reference.Column::name).toList();
    }

    private static boolean hasOneReading(ViewDef view) {
        return view.dialect() != null || view.id() == view.relation();
    }

    private static SqlException unclear() {
        return new SqlException(
                SqlState.AMBIGUOUS_COLUMN, "it is not clear which columns it took from a view that has been replaced");
    }

    /** Every scan of a view got the same projections, so only those that all have in common count. */
    private static List<Reference> choices(Reference known, Plan plan) {
        List<List<Plan>> stacks = new ArrayList<>();
        collectStacks(plan, known.relation(), List.of(), stacks);
        if (stacks.isEmpty()) {
            return List.of(known);
        }
        List<Plan> stack = stacks.getFirst();
        List<ColumnDef> present = ((Plan.ViewScan) stack.getFirst()).columns();
        List<@Nullable String> names =
                new ArrayList<>(present.stream().map(ColumnDef::name).toList());
        List<Reference> choices = new ArrayList<>();
        for (Plan layer : stack) {
            if (!stacks.stream().allMatch(other -> other.contains(layer))) {
                break;
            }
            if (layer instanceof Plan.Project project) {
                names = namesAfter(project, names);
                // The binder would have merged this layer with a projection above it.
                if (plan.find(Plan.Project.class).stream()
                                .anyMatch(above -> above.input().equals(layer))
                        && project.outputs().stream().allMatch(Expr.Column.class::isInstance)) {
                    choices.clear();
                }
            }
            choices.add(new Reference(
                    known.schema(), known.name(), known.relation(), columns(names, layer.types(), present)));
        }
        return choices.stream().distinct().toList();
    }

    /** Each scan of the view, followed by the projections right above it that a replacement could have made. */
    private static void collectStacks(Plan node, long relation, List<Plan> above, List<List<Plan>> stacks) {
        List<Plan> stack = Stream.concat(Stream.of(node), above.stream()).toList();
        if (node instanceof Plan.ViewScan scan && scan.relation() == relation) {
            stacks.add(stack);
        }
        boolean picks = node instanceof Plan.Project project && onlyPicks(project.outputs());
        node.inputs().forEach(input -> collectStacks(input, relation, picks ? stack : List.of(), stacks));
    }

    private static boolean onlyPicks(List<Expr> outputs) {
        List<Expr> picked = outputs.stream()
                .filter(output -> !output.equals(Exprs.nullOf(output.type())))
                .toList();
        return picked.stream().allMatch(Expr.Column.class::isInstance)
                && Set.copyOf(picked).size() == picked.size();
    }

    /** A column that the query did not use was replaced with NULL, and its name is lost. */
    private static List<@Nullable String> namesAfter(Plan.Project project, List<@Nullable String> below) {
        List<@Nullable String> names = new ArrayList<>();
        project.outputs()
                .forEach(output -> names.add(output instanceof Expr.Column column ? below.get(column.index()) : null));
        return names;
    }

    /** The query may still name an unused column, so each takes the name of a spare one of its type. */
    private static List<Reference.Column> columns(
            List<@Nullable String> names, List<SqlType> types, List<ColumnDef> present) {
        List<ColumnDef> spare = new ArrayList<>(present);
        spare.removeIf(column -> names.contains(column.name()));
        List<Reference.Column> columns = new ArrayList<>();
        for (SqlType type : types) {
            String name = names.get(columns.size());
            Optional<ColumnDef> guess = spare.stream()
                    .filter(column -> name == null && column.type().equals(type))
                    .findFirst();
            guess.ifPresent(spare::remove);
            columns.add(new Reference.Column(
                    name != null ? name : guess.map(ColumnDef::name).orElse("unused " + columns.size()),
                    0,
                    type,
                    name != null));
        }
        return columns;
    }

    /** For each result, the columns of views that it depends on. */
    private static List<Set<String>> origins(Plan plan) {
        List<Set<String>> origins = new ArrayList<>();
        Plan unordered = InheritedOrders.ignored(plan);
        for (SqlType type : plan.types()) {
            Set<String> used = new HashSet<>();
            ColumnUse.ofScans(new Plan.Project(unordered, List.of(new Expr.Column(origins.size(), type))))
                    .forEach((leaf, places) -> {
                        if (leaf instanceof Plan.ViewScan scan) {
                            places.stream()
                                    .forEach(place -> used.add(scan.relation() + "."
                                            + scan.columns().get(place).name()));
                        }
                    });
            origins.add(used);
        }
        return origins;
    }
}
