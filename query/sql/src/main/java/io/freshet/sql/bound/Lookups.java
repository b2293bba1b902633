package io.freshet.sql.bound;

import io.freshet.catalog.Premise;
import io.freshet.catalog.access.Need;
import io.freshet.catalog.access.Privilege;
import io.freshet.plan.Plan;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What binding a statement has looked up.
 *
 * @param premises what the names in its own text meant, and the versions of the plain views and functions that it uses
 * @param needs the privileges that its plan doesn't show
 * @param lent the ids that its plan scans only for plain views, whose owners may read them
 * @param searchPath the one that it was bound under; null if it has no name that could depend on that
 * @param searched those names
 * @param hidesRows whether it reads a plain view, which may keep rows from its reader
 * @param inlines whether it uses a plain view or a function in SQL
 */
public record Lookups(
        List<Premise> premises,
        List<Need> needs,
        Set<Long> lent,
        @Nullable List<String> searchPath,
        List<String> searched,
        boolean hidesRows,
        boolean inlines,
        Set<Effect> effects) {
    /** The privileges that a plan of the statement needs of whoever runs it. */
    public Stream<Need> needsOf(Plan plan) {
        return plan.scannedIds().stream().filter(id -> !lent.contains(id)).map(id -> new Need(Privilege.SELECT, id));
    }
}
