package io.freshet.sql.bind;

import io.freshet.catalog.ViewDef;
import io.freshet.expr.Expr;
import io.freshet.expr.resolve.ZonePins;
import io.freshet.plan.Plan;
import java.util.ArrayList;
import java.util.List;

/** Tells whether a view that has been planned again at a later cluster version is sure to have the same rows. */
final class Meanings {
    private Meanings() {}

    static boolean areTheSame(ViewDef stored, ViewDef planned) {
        return planned.hasColumnsOf(stored)
                && planned.plan().equals(over(planned.plan().find(Plan.TableScan.class), stored.plan()))
                && stored.pinned().plan().equals(stored.plan())
                && expressionsOf(stored.plan()).stream()
                        .noneMatch(expr -> ZonePins.mayMeetNewZone(expr, stored.version()));
    }

    /** A plan holds each table's whole definition, of which a new name changes no row. */
    private static Plan over(List<Plan.TableScan> scans, Plan plan) {
        if (!(plan instanceof Plan.TableScan old)) {
            return plan.mapInputs(input -> over(scans, input));
        }
        return scans.stream()
                .filter(scan ->
                        scan.table().id() == old.table().id() && scan.types().equals(old.types()))
                .findFirst()
                .orElse(old);
    }

    private static List<Expr> expressionsOf(Plan plan) {
        List<Expr> all = new ArrayList<>();
        var _ = plan.mapExpressions(expr -> {
            all.add(expr);
            return expr;
        });
        return all;
    }
}
