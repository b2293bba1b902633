package io.freshet.catalog;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Points a view's plan at other definitions of the views that it reads. Their columns are matched by name. */
final class Rebinding {
    private final ViewDef reader;
    private final Function<Plan.ViewScan, ViewDef> definitions;

    private Rebinding(ViewDef reader, Function<Plan.ViewScan, ViewDef> definitions) {
        this.reader = reader;
        this.definitions = definitions;
    }

    /**
     * The reader's plan, over the definitions that its views have here.
     *
     * @throws SqlException if a column that it uses is gone, or has another type, or if a row that it uses whole has other columns
     */
    static Plan of(ViewDef reader, Function<Plan.ViewScan, ViewDef> definitions) {
        boolean current = reader.plan().find(Plan.ViewScan.class).stream()
                .allMatch(scan -> definitions.apply(scan).id() == scan.viewId());
        return current
                ? reader.plan()
                : new Rebinding(reader, definitions).rewrite(reader.plan(), ColumnUse.ofScans(reader.guardedPlan()));
    }

    private Plan rewrite(Plan node, Map<Plan, BitSet> used) {
        if (!(node instanceof Plan.ViewScan scan)) {
            return node.mapInputs(input -> rewrite(input, used));
        }
        ViewDef view = definitions.apply(scan);
        if (view.columns().equals(scan.columns())) {
            return view.scan();
        }
        BitSet needed = used.getOrDefault(scan, new BitSet());
        List<Expr> outputs = new ArrayList<>();
        for (ColumnDef column : scan.columns()) {
            outputs.add(needed.get(outputs.size()) ? find(column, view) : Exprs.nullOf(column.type()));
        }
        // A reader of another dialect is planned again before anybody sees it.
        if (reader.isOfThisDialect()
                && needed.cardinality() == outputs.size()
                && ColumnUse.usesWholeRows(reader.plan())) {
            throw new PendingConflict("materialized view " + reader.name() + " uses whole rows of " + view.name()
                    + ", whose columns are being replaced");
        }
        return new Plan.Project(view.scan(), outputs);
    }

    private Expr find(ColumnDef column, ViewDef view) {
        int place = ColumnDef.indexOf(view.columns(), column.name());
        String what = "column " + column.name() + " of materialized view " + view.name();
        if (place < 0) {
            throw CatalogEdit.dependedOn(what, reader);
        }
        SqlType type = view.types().get(place);
        if (!type.equals(column.type())) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "cannot alter type of " + what + " from " + column.type() + " to " + type
                            + " because materialized view " + reader.name() + " depends on it");
        }
        return new Expr.Column(place, type);
    }
}
