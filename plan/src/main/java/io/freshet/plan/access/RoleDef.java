package io.freshet.plan.access;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A user, or a group of users.
 *
 * @param password null if it has none, and then it can't log in
 * @param groups the roles whose privileges it has too
 * @param grants its own privileges on each table and view
 */
public record RoleDef(
        long id,
        String name,
        boolean login,
        boolean superuser,
        @Nullable ScramVerifier password,
        List<Long> groups,
        Map<Long, List<Privilege>> grants) {

    /** A role with no password and no rights. */
    public static RoleDef named(long id, String name) {
        return new RoleDef(id, name, false, false, null, List.of(), Map.of());
    }

    RoleDef withGroups(List<Long> newGroups) {
        return new RoleDef(id, name, login, superuser, password, newGroups, grants);
    }

    RoleDef withGrants(Map<Long, List<Privilege>> newGrants) {
        return new RoleDef(id, name, login, superuser, password, groups, newGrants);
    }
}
