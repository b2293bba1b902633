package io.freshet.catalog;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.TypeDetail;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps plain views and functions in step with what they read, and with what uses them. */
final class InlinedInputs {
    private final Catalog catalog;
    private final BiFunction<String, String, SqlException> refusal;

    /** @param refusal gives the error for something that is gone, and what depends on it */
    InlinedInputs(Catalog catalog, BiFunction<String, String, SqlException> refusal) {
        this.catalog = catalog;
        this.refusal = refusal;
    }

    /** Fails if a definition needs something of these objects that they have lost. */
    void check(Set<Long> changed) {
        for (InlinedDef user : catalog.inlined()) {
            checkUses(user.id(), user.query().wording());
            for (Reference input : user.query().references()) {
                if ((changed.contains(input.relation()) || changed.contains(user.id()))
                        && user.query().wording().names(input)
                        // Of a followed source, a statement can drop only a declared table.
                        && (catalog.followed(input.schema()).isEmpty()
                                || (changed.contains(input.relation()) && !catalog.hasRelation(input.relation())))) {
                    check(input, describe(user.id()));
                }
            }
        }
        catalog.definitions().forEach(view -> checkUses(view.relation(), view.words()));
        changed.stream().sorted().flatMap(id -> catalog.inlined(id).stream()).forEach(this::refuseCycle);
    }

    /** Another transaction may have made a view read this one since it was bound. A view counts as it is coming to be. */
    private void refuseCycle(InlinedDef definition) {
        Set<Long> reached = new HashSet<>();
        Deque<Long> left = new ArrayDeque<>(definition.query().inputs().toList());
        while (!left.isEmpty()) {
            long next = left.remove();
            if (next == definition.id()) {
                throw new SqlException(
                        SqlState.INVALID_OBJECT_DEFINITION, definition.name() + " would depend on itself");
            }
            if (reached.add(next)) {
                catalog.inlined(next).ifPresent(inner -> inner.query().inputs().forEach(left::add));
                catalog.viewOfRelation(next)
                        .map(view -> catalog.replacements.draftOf(view).orElse(view))
                        .ifPresent(view -> {
                            view.words().inlined().forEach(left::add);
                            view.meanings().stream()
                                    .filter(input -> view.words().mentions().isEmpty()
                                            || view.words().names(input))
                                    .forEach(input -> left.add(input.relation()));
                        });
            }
        }
    }

    private void checkUses(long user, Wording wording) {
        for (Wording.Mention mention : wording.mentions()) {
            Long id = mention.use() == Wording.Use.UNHELD ? null : mention.inlined();
            if (id != null && catalog.inlined(id).isEmpty() && !catalog.isMade(id)) {
                String gone = mention.use() == Wording.Use.SCHEMA
                        ? "schema " + mention.meant().name()
                        : (mention.use() == Wording.Use.CALL ? "function " : "view ") + mention.meant();
                throw refusal.apply(gone, describe(user));
            }
        }
    }

    private String describe(long object) {
        return catalog.object(object).orElseThrow().toString();
    }

    private void check(Reference input, String user) {
        long id = input.relation();
        List<ColumnDef> columns = catalog.viewOfRelation(id)
                .map(view -> catalog.replacements.draftOf(view).orElse(view).columns())
                .or(() -> catalog.inlined(id).map(InlinedDef::columns))
                .or(() -> catalog.table(id).map(TableDef::columns))
                .orElseThrow(() -> refusal.apply(
                        input.isOfView()
                                ? "materialized view " + input.name()
                                : "table " + input.schema() + "." + input.name(),
                        user));
        for (Reference.Column column : input.columns()) {
            int place = ColumnDef.indexOf(columns, column.name());
            if (column.needed() && (place < 0 || (!input.isOfView() && place != column.id()))) {
                throw refusal.apply("column " + column.name() + " of " + describe(id), user);
            }
            // PostgreSQL may have changed the type since the query was written, so it is the present one that must
            // stay.
            if (column.needed()
                    && catalog.viewOfRelation(id).stream()
                            .flatMap(view -> view.columns().stream())
                            .anyMatch(present -> present.name().equals(column.name())
                                    && !List.of(present.type(), column.type())
                                            .contains(columns.get(place).type()))) {
                throw new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "cannot alter type of column " + column.name() + " of " + describe(id) + " because " + user
                                + " depends on it");
            }
        }
    }

    /** Notes the identities that names have come to stand for, now that a source has other tables. */
    static void follow(Catalog catalog, String source, List<TableDef> before, Set<Long> lost) {
        List<TypeDetail.Enumeration> earlier = enumsOf(before);
        List<TypeDetail.Enumeration> present = enumsOf(catalog.tablesOf(source));
        for (InlinedDef user : List.copyOf(catalog.inlined())) {
            InlinedQuery query = user.query().mapReferences(input -> {
                if (!input.schema().equals(source)) {
                    return withPresentLabels(input, earlier, present, catalog);
                }
                Reference known = withPresentLabels(input.without(lost), earlier, present, catalog);
                return known.tableIn(catalog)
                        .filter(_ -> known.lost() == null)
                        .map(table -> losesRenamedLabels(known, before, table)
                                ? known.without(Set.of(known.relation()))
                                : known.foundIn(table, catalog))
                        .orElse(known);
            });
            if (!query.equals(user.query())) {
                catalog.add(user.with(user.name(), query));
            }
        }
    }

    private static List<TypeDetail.Enumeration> enumsOf(List<TableDef> tables) {
        return tables.stream()
                .flatMap(table -> table.visibleColumns().stream())
                .map(column -> column.type().scalar().detail())
                .filter(TypeDetail.Enumeration.class::isInstance)
                .map(TypeDetail.Enumeration.class::cast)
                .toList();
    }

    /** Passes each enum that is gone, as after a RESYNC, to its namesake. With none, what its labels had come to be called is lost. */
    private static Reference withPresentLabels(
            Reference input,
            List<TypeDetail.Enumeration> earlier,
            List<TypeDetail.Enumeration> present,
            Catalog catalog) {
        List<Reference.Column> columns = new ArrayList<>();
        for (Reference.Column column : input.columns()) {
            if (!(column.type().scalar().detail() instanceof TypeDetail.Enumeration written)
                    || earlier.stream().noneMatch(written::isVersionOf)
                    || present.stream().anyMatch(written::isVersionOf)) {
                columns.add(column);
                continue;
            }
            TypeDetail.Enumeration last =
                    earlier.stream().filter(written::isVersionOf).findFirst().orElseThrow();
            Optional<TypeDetail.Enumeration> namesake = present.stream()
                    .filter(now ->
                            now.schema().equals(last.schema()) && now.name().equals(last.name()))
                    .findFirst();
            if (namesake.isEmpty() && column.needed() && isRenamedIn(last, written)) {
                return input.without(Set.of(input.relation()));
            }
            columns.add(namesake.map(
                            now -> column.with(written.carriedTo(now, last).keeping(written, labelsOfViews(catalog))))
                    .orElse(column));
        }
        return input.with(input.relation(), columns);
    }

    /** A materialized view has the earlier ids until it switches. */
    private static Set<Long> labelsOfViews(Catalog catalog) {
        return Stream.concat(catalog.views().stream(), catalog.replacements().drafts().stream())
                .flatMap(view -> ColumnDef.labelIds(view.types()).stream())
                .collect(Collectors.toSet());
    }

    private static boolean isRenamedIn(TypeDetail.Enumeration last, TypeDetail.Enumeration written) {
        return written.labels().stream()
                .anyMatch(label -> !written.labelIn(last, label).equals(label));
    }

    /** Once its labels have new ids, an enum is read by their names. That would be wrong if they have changed since the query was written. */
    private static boolean losesRenamedLabels(Reference input, List<TableDef> before, TableDef now) {
        return input.columns().stream()
                .anyMatch(column -> column.needed()
                        && column.type().scalar().detail() instanceof TypeDetail.Enumeration written
                        && now.types().stream()
                                .noneMatch(type ->
                                        written.isVersionOf(type.scalar().detail()))
                        && before.stream()
                                .flatMap(table -> table.types().stream())
                                .anyMatch(type -> type.scalar().detail() instanceof TypeDetail.Enumeration last
                                        && isRenamedIn(last, written)));
    }
}
