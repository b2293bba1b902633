package io.freshet.gateway.statement;

import io.freshet.catalog.ViewDef;
import io.freshet.catalog.access.Need;
import io.freshet.catalog.access.Privilege;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.Plan;
import io.freshet.plan.Write;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Lookups;
import io.freshet.sql.bound.Prepared;
import java.util.List;
import java.util.stream.Stream;

/** Finds the privileges that a statement needs. As in PostgreSQL, a write that reads its table's columns needs SELECT too. */
record Needs(Lookups lookups) {
    static List<Need> all(Prepared prepared) {
        return Stream.concat(
                        prepared.lookups().needs().stream(), new Needs(prepared.lookups()).of(prepared.statement()))
                .distinct()
                .toList();
    }

    private Stream<Need> of(Bound statement) {
        return switch (statement) {
            case Bound.Select select -> of(select.plan());
            case Bound.Subscribe subscribe ->
                of(
                        subscribe.query() == null
                                ? subscribe.view().scan()
                                : subscribe.query().plan());
            case Bound.Refresh(ViewDef view) -> of(view.scan());
            case Bound.Modify modify -> modify.writes().stream().flatMap(this::of);
            case Bound.ModifyEach modify -> Stream.concat(of(modify.rows()), of(modify.write()));
            case Bound.CopyIn copy ->
                Stream.of(new Need(Privilege.INSERT, copy.table().id()));
            case Bound.ExplainView(ViewDef view) -> of(view.scan());
            case Bound.ExplainQuery explain -> of(explain.query());
            case Bound.ExplainCreate(ViewDef view) -> of(view.plan());
            case Bound.CopyOut copy -> of(copy.rows());
            case Bound.DeclareCursor cursor -> of(cursor.rows());
            // Binding has checked these.
            case Bound.Define _, Bound.ManageSource _, Bound.ManageSink _ -> Stream.empty();
        };
    }

    private Stream<Need> of(Plan plan) {
        return lookups.needsOf(plan);
    }

    private Stream<Need> of(Write write) {
        return privileges(write)
                .map(privilege -> new Need(privilege, write.table().id()));
    }

    private static Stream<Privilege> privileges(Write write) {
        return switch (write) {
            case Write.Insert _ -> Stream.of(Privilege.INSERT);
            case Write.Truncate _ -> Stream.of(Privilege.TRUNCATE);
            case Write.Delete delete -> reading(Stream.of(Privilege.DELETE), Stream.of(delete.where()));
            case Write.Update update ->
                reading(
                        Stream.of(Privilege.UPDATE),
                        Stream.concat(
                                Stream.of(update.where()),
                                update.assignments().stream().map(Write.Assignment::value)));
            case Write.Upsert upsert ->
                upsert.assignments().isEmpty()
                        ? Stream.of(Privilege.INSERT)
                        : Stream.of(Privilege.INSERT, Privilege.UPDATE, Privilege.SELECT);
            case Write.Returning(Write inner, List<Expr> outputs) -> reading(privileges(inner), outputs.stream());
        };
    }

    private static Stream<Privilege> reading(Stream<Privilege> own, Stream<Expr> expressions) {
        boolean reads =
                expressions.anyMatch(expression -> !Exprs.columns(expression).isEmpty());
        return reads ? Stream.concat(own, Stream.of(Privilege.SELECT)) : own;
    }
}
