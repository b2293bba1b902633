package io.freshet.catalog.access;

import io.freshet.core.codec.Tag;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One change to the roles. Each says only what changes, so two that race never undo each other. */
public sealed interface RoleChange {
    /** The role that may lose a right, or its way in, by this change. */
    default OptionalLong loser() {
        return switch (this) {
            case Drop drop -> OptionalLong.of(drop.role);
            case Alter alter
            when Boolean.FALSE.equals(alter.login) || Boolean.FALSE.equals(alter.superuser) ->
                OptionalLong.of(alter.role);
            case SetPassword set -> OptionalLong.of(set.role);
            case SetPrivileges set when !set.granted -> OptionalLong.of(set.role);
            case SetMembership set when !set.member -> OptionalLong.of(set.role);
            case RevokeByName revoke -> OptionalLong.of(revoke.role);
            default -> OptionalLong.empty();
        };
    }

    @Tag(1)
    record Create(RoleDef role) implements RoleChange {}

    @Tag(2)
    record Drop(long role) implements RoleChange {}

    /** Sets the attributes that are not null. */
    @Tag(3)
    record Alter(
            long role, @Nullable Boolean login, @Nullable Boolean superuser) implements RoleChange {}

    @Tag(4)
    record SetPassword(long role, @Nullable ScramVerifier password) implements RoleChange {}

    @Tag(5)
    record SetPrivileges(long role, List<Long> relations, List<Privilege> privileges, boolean granted)
            implements RoleChange {}

    @Tag(6)
    record SetMembership(long role, long group, boolean member) implements RoleChange {}

    /** Revokes on the table that has the name, and on each that gets it before {@link SettleRevocations}. */
    @Tag(7)
    record RevokeByName(long role, Revocation revocation) implements RoleChange {}

    /** Says that a source has a moment of this tick. */
    @Tag(8)
    record SettleRevocations(String source, long tickMicros) implements RoleChange {}
}
