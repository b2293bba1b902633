package io.freshet.catalog.access;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A user, or a group of users.
 *
 * @param password null if it has none, and then it can't log in
 * @param groups the roles whose privileges it has too
 * @param grants its own privileges on each table and view
 * @param revocations those that wait for a source; null if there are none
 */
public record RoleDef(
        long id,
        String name,
        boolean login,
        boolean superuser,
        @Nullable ScramVerifier password,
        List<Long> groups,
        Map<Long, List<Privilege>> grants,
        @Nullable List<Revocation> revocations) {

    /** A role with no password and no rights. */
    public static RoleDef named(long id, String name) {
        return new RoleDef(id, name, false, false, null, List.of(), Map.of(), null);
    }

    RoleDef withGroups(List<Long> newGroups) {
        return new RoleDef(id, name, login, superuser, password, newGroups, grants, revocations);
    }

    RoleDef withGrants(Map<Long, List<Privilege>> newGrants) {
        return new RoleDef(id, name, login, superuser, password, groups, newGrants, revocations);
    }

    public List<Revocation> unsettled() {
        return revocations == null ? List.of() : revocations;
    }

    /** For a new history, whose ticks start again. */
    RoleDef afresh() {
        return withUnsettled(unsettled().stream()
                .map(each -> new Revocation(each.source(), each.table(), each.privileges(), 0))
                .toList());
    }

    RoleDef withUnsettled(List<Revocation> others) {
        return new RoleDef(id, name, login, superuser, password, groups, grants, others.isEmpty() ? null : others);
    }
}
