package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.InlinedQuery;
import io.freshet.catalog.Reference;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.ViewDef;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail.Enumeration;
import io.freshet.expr.TypeKind;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The enums that a view's query knows. Those of its columns are in its references. One that it names in a cast gets a reference
 * of its own, with two columns: the enum as the query was written for it, and as it was last planned for it.
 */
final class KnownEnums {
    /** No source may have this name. */
    private static final String OF_CASTS = "pg_type";

    private final Catalog catalog;
    private @Nullable List<Enumeration> present;

    KnownEnums(Catalog catalog) {
        this.catalog = catalog;
    }

    /** The enums as the query knew them. */
    static List<Enumeration> in(List<Reference> references) {
        return enums(references.stream()
                .flatMap(reference -> reference.columns().stream())
                .map(Reference.Column::type));
    }

    /** The references, brought up to date with the enums that the query's casts have just been bound to. */
    static List<Reference> withCasts(List<Reference> references, List<Enumeration> named) {
        List<Reference> all = new ArrayList<>(references);
        all.removeIf(KnownEnums::isOfCast);
        for (Enumeration now : named) {
            Enumeration written =
                    in(references).stream().filter(now::isVersionOf).findFirst().orElse(now);
            all.add(new Reference(OF_CASTS, written.name(), 0, Lists.map(List.of(written, now), KnownEnums::column)));
        }
        return all;
    }

    /** Whether an enum that the view names in a cast has changed since it was planned. */
    boolean hasChangedCast(ViewDef view) {
        return view.references() != null
                && lastOfCasts(view.meanings()).stream()
                        .anyMatch(last -> counterpart(last, near(view.sources()))
                                .filter(now -> !now.isSameVersion(last))
                                .isPresent());
    }

    /**
     * After a RESYNC, or once a type has been made again, labels have other ids. They are then found by their last known names.
     *
     * @param replanned gives the definition that a view is about to have
     */
    List<Reference> withPresentIds(
            List<Reference> references, Plan plan, List<String> sources, UnaryOperator<ViewDef> replanned) {
        return withPresentIds(
                references, reference -> scanned(plan, scan -> isOf(reference, scan)), sources, replanned);
    }

    /** A plain view or a function has no plan, so its labels were last called what their tables call them. */
    List<Reference> withPresentIds(InlinedQuery query, UnaryOperator<ViewDef> replanned) {
        List<String> sources = Lists.map(query.references(), Reference::schema);
        return withPresentIds(
                query.references(),
                reference -> near(sources).stream()
                        .filter(now -> in(List.of(reference)).stream().anyMatch(now::isVersionOf))
                        .toList(),
                sources,
                replanned);
    }

    private List<Reference> withPresentIds(
            List<Reference> references,
            Function<Reference, List<Enumeration>> lastSeen,
            List<String> sources,
            UnaryOperator<ViewDef> replanned) {
        return Lists.map(references, reference -> {
            if (in(List.of(reference)).isEmpty()) {
                return reference;
            }
            List<Enumeration> planned = Lists.concat(lastSeen.apply(reference), lastOfCasts(references));
            return reference.with(reference.relation(), Lists.map(reference.columns(), column -> {
                if (!(column.type().scalar().detail() instanceof Enumeration written)) {
                    return column;
                }
                Enumeration last = counterpart(written, planned).orElse(written);
                Optional<Enumeration> now = isOfCast(reference)
                        ? counterpart(last, near(sources))
                        : enums(presentType(reference, column, replanned).stream()).stream()
                                .findFirst();
                return carried(column, written, last, now.orElse(written));
            }));
        });
    }

    /** For a view that is about to fail, whose plan will no longer show what its labels were last called. */
    static List<Reference> withLastNames(ViewDef view) {
        return withCasts(view.meanings(), Lists.concat(scanned(view.plan(), _ -> true), lastOfCasts(view.meanings())));
    }

    private static List<Enumeration> lastOfCasts(List<Reference> references) {
        return references.stream()
                .filter(KnownEnums::isOfCast)
                .map(cast -> in(List.of(cast)).getLast())
                .toList();
    }

    /** The column's own, since another table or source may still have the enum that it had. */
    private Optional<SqlType> presentType(
            Reference reference, Reference.Column column, UnaryOperator<ViewDef> replanned) {
        if (reference.isOfView()) {
            return References.viewOf(reference, catalog).map(replanned).stream()
                    .flatMap(input -> input.columns().stream())
                    .filter(own -> own.name().equals(column.name()))
                    .map(ColumnDef::type)
                    .findFirst();
        }
        return reference.tableIn(catalog).flatMap(table -> {
            int field = reference.fieldOf(column, table, catalog);
            return field < 0
                    ? Optional.empty()
                    : Optional.of(table.visibleColumns().get(field).type());
        });
    }

    private static Reference.Column carried(
            Reference.Column column, Enumeration written, Enumeration last, Enumeration now) {
        if (now.isVersionOf(written)) {
            return column;
        }
        return column.with(written.carriedTo(now, last));
    }

    /** A version of the same enum, or else one of the same name. */
    private static Optional<Enumeration> counterpart(Enumeration known, List<Enumeration> among) {
        return among.stream()
                .filter(known::isVersionOf)
                .findFirst()
                .or(() -> among.stream()
                        .filter(other -> other.schema().equals(known.schema())
                                && other.name().equals(known.name()))
                        .findFirst());
    }

    /** The present enums, with those of these sources first. */
    private List<Enumeration> near(List<String> sources) {
        present = present != null ? present : ofSources(Lists.map(List.copyOf(catalog.followed()), SourceDef::name));
        return Lists.concat(ofSources(sources), present);
    }

    private List<Enumeration> ofSources(List<String> sources) {
        return enums(sources.stream()
                .filter(source -> catalog.followed(source).isPresent())
                .flatMap(source -> catalog.tablesOf(source).stream())
                .flatMap(table -> table.visibleColumns().stream())
                .map(ColumnDef::type));
    }

    private boolean isOf(Reference reference, Plan scan) {
        return scan instanceof Plan.TableScan(TableDef table)
                ? catalog.relationOf(table) == reference.relation()
                : ((Plan.ViewScan) scan).relation() == reference.relation();
    }

    private static List<Enumeration> scanned(Plan plan, Predicate<Plan> among) {
        return enums(
                Stream.<Plan>concat(plan.find(Plan.TableScan.class).stream(), plan.find(Plan.ViewScan.class).stream())
                        .filter(among)
                        .flatMap(scan -> scan.types().stream()));
    }

    private static List<Enumeration> enums(Stream<SqlType> types) {
        return types.map(type -> type.scalar().detail())
                .filter(Enumeration.class::isInstance)
                .map(Enumeration.class::cast)
                .toList();
    }

    static boolean isOfCast(Reference reference) {
        return reference.schema().equals(OF_CASTS);
    }

    private static Reference.Column column(Enumeration version) {
        return new Reference.Column("", 0, SqlType.of(TypeKind.ENUM).withDetail(version), true);
    }
}
