package io.freshet.gateway.session;

import io.freshet.gateway.transaction.Transaction;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.Premise;
import io.freshet.plan.access.RoleChange;
import io.freshet.plan.access.Roles;
import io.freshet.sql.bound.Bound;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A statement that took a right away stands even if it failed for want of a gateway. Sent again, it finds nothing to do, and must
 * still not succeed before every gateway has heard.
 */
final class SecondTries {
    private static final Pattern MAY_NARROW = Pattern.compile(
            "DROP (TABLE|(MATERIALIZED )?VIEW|FUNCTION|SCHEMA|OWNED)|CREATE (VIEW|FUNCTION)|REASSIGN OWNED");

    /** The controller waits for the gateways at any revocation, even that of a role which doesn't exist. */
    private static final CatalogChange WAIT = new CatalogChange.ChangeRole(new RoleChange.Drop(Long.MIN_VALUE));

    private SecondTries() {}

    /** The statement as it is to be carried out. Beside others it stays as it is, since that would limit the rows that they may write. */
    static Bound.Define awaiting(Bound.Define define, Transaction transaction) {
        return transaction.isSingleStatement()
                        && define.changes().stream().allMatch(Premise.class::isInstance)
                        && MAY_NARROW.matcher(define.tag()).matches()
                        && transaction.catalog().roles().all().stream()
                                .anyMatch(role -> !role.superuser() && role.id() != Roles.PUBLIC.id())
                ? new Bound.Define(
                        define.tag(),
                        List.of(WAIT),
                        define.notices(),
                        define.namedTables(),
                        define.namedEnums(),
                        define.premises())
                : define;
    }
}
