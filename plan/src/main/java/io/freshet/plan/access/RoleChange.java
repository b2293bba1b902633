package io.freshet.plan.access;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One change to the roles. Each says only what changes, so two that race never undo each other. */
public sealed interface RoleChange {
    record Create(RoleDef role) implements RoleChange {}

    record Drop(long role) implements RoleChange {}

    /** Sets the attributes that are not null. */
    record Alter(
            long role, @Nullable Boolean login, @Nullable Boolean superuser) implements RoleChange {}

    record SetPassword(long role, @Nullable ScramVerifier password) implements RoleChange {}

    record SetPrivileges(long role, List<Long> relations, List<Privilege> privileges, boolean granted)
            implements RoleChange {}

    record SetMembership(long role, long group, boolean member) implements RoleChange {}
}
