package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.InlinedQuery;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.sql.rel.Lists;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * PostgreSQL parses a function's body at each call if that is a string, so the body sees the columns that its inputs have gained. Where
 * that would only give an error, the body keeps to the columns that it was written for, as it does through a renaming.
 */
final class QuotedBodies {
    /** These don't show that PostgreSQL would fail too. */
    private static final Set<SqlState> OWN_REFUSALS =
            EnumSet.of(SqlState.FEATURE_NOT_SUPPORTED, SqlState.STATEMENT_TOO_COMPLEX, SqlState.PROGRAM_LIMIT_EXCEEDED);

    private record NamedColumn(int place, String name) {}

    private final Catalog catalog;
    private final Map<Long, InlinedQuery> byEdition = new HashMap<>();

    QuotedBodies(Catalog catalog) {
        this.catalog = catalog;
        for (InlinedDef each : catalog.inlined()) {
            if (each instanceof InlinedDef.Function function && function.quoted()) {
                byEdition.put(each.query().edition(), each.query());
            }
        }
    }

    /** Binds a function's body with the columns that it is to see. */
    static <T> T bind(
            Context context, InlinedDef.Function function, References written, Function<References, T> binder) {
        if (function.quoted()) {
            References present = written.withPresentColumns();
            try {
                return binder.apply(present);
            } catch (SqlException e) {
                if (!present.sawOtherColumns() || OWN_REFUSALS.contains(e.state())) {
                    throw e;
                }
            }
        }
        return binder.apply(written);
    }

    /** Whether a quoted body in the view's plan names this relation. */
    boolean read(ViewDef view, long relation) {
        return view.words().editions().stream()
                .flatMap(edition -> Stream.ofNullable(byEdition.get(edition)))
                .flatMap(InlinedQuery::inputs)
                .anyMatch(input -> input == relation);
    }

    /** Whether one of them names a table whose columns, or their names, have changed since the view was planned. */
    boolean readAlteredTable(ViewDef view) {
        return readTable(view, (then, now) -> !now.equals(then));
    }

    /** Whether that is more than having gained some. */
    boolean readNarrowedTable(ViewDef view) {
        return readTable(view, (then, now) -> !now.containsAll(then));
    }

    private boolean readTable(ViewDef view, BiPredicate<List<NamedColumn>, List<NamedColumn>> thenAndNow) {
        return view.words().editions().stream().anyMatch(byEdition::containsKey)
                && view.plan().find(Plan.TableScan.class).stream()
                        .map(Plan.TableScan::table)
                        .anyMatch(bound -> catalog.table(bound.id())
                                .filter(now -> thenAndNow.test(columnsOf(bound), columnsOf(now))
                                        && read(view, catalog.relationOf(now)))
                                .isPresent());
    }

    private static List<NamedColumn> columnsOf(TableDef table) {
        return Lists.map(
                table.visiblePlaces(),
                place -> new NamedColumn(place, table.columns().get(place).name()));
    }

    /** By relation and name, the columns that there were when the view was planned. */
    BiPredicate<Long, String> knownTo(ViewDef view) {
        Map<Long, List<ColumnDef>> known = new HashMap<>();
        view.plan()
                .find(Plan.TableScan.class)
                .forEach(scan ->
                        known.put(catalog.relationOf(scan.table()), scan.table().visibleColumns()));
        view.plan().find(Plan.ViewScan.class).forEach(scan -> known.put(scan.relation(), scan.columns()));
        return (relation, name) -> ColumnDef.indexOf(known.getOrDefault(relation, List.of()), name) >= 0
                || catalog.inlined(relation).isPresent();
    }
}
