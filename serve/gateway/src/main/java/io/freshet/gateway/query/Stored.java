package io.freshet.gateway.query;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.expr.Expr;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What stores and sources have of the definitions that a statement is bound to, which may be its transaction's own.
 *
 * @param views which views a store has
 * @param committed the catalog under the transaction's DDL, or null if there is none
 */
public record Stored(Predicate<ViewDef> views, @Nullable Catalog committed) {
    public static final Stored ALL = new Stored(_ -> true, null);

    /**
     * Another way to read a table that has uncommitted columns. No row has a value of theirs, though it may have one in their place, of a
     * column that was committed meanwhile.
     */
    Optional<Plan> inPlaceOf(Plan.TableScan scan) {
        TableDef table = scan.table();
        return Optional.ofNullable(committed)
                .flatMap(catalog -> catalog.table(table.id()))
                .filter(known -> table.upstream() == null
                        && known.columns().size() < table.columns().size())
                .map(known -> new Plan.Project(
                        new Plan.TableScan(known),
                        IntStream.range(0, table.columns().size())
                                .<Expr>mapToObj(place -> place < known.columns().size()
                                        ? new Expr.Column(
                                                place,
                                                table.columns().get(place).type())
                                        : new Expr.Literal(
                                                table.backfillOf(place),
                                                table.columns().get(place).type()))
                                .toList()));
    }
}
