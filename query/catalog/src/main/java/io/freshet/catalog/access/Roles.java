package io.freshet.catalog.access;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** All the roles of a cluster. */
public final class Roles {
    /** The role that everyone is a member of. */
    public static final RoleDef PUBLIC = RoleDef.named(0, "public");

    /** The superuser that every cluster starts with. Its password is in the cluster file, so SQL can't lock it out. */
    public static final RoleDef FIRST_USER = new RoleDef(1, "freshet", true, true, null, List.of(), Map.of(), null);

    /** Its members see how the whole cluster is doing, but none of its rows. A catalog has it from the first time that it is granted. */
    public static final RoleDef MONITOR = RoleDef.named(2, "pg_monitor");

    public static final Roles INITIAL = of(List.of(PUBLIC, FIRST_USER));

    private final Map<Long, RoleDef> byId = new LinkedHashMap<>();
    private final Map<String, RoleDef> byName = new HashMap<>();

    private Roles() {}

    /** The roles that {@link #all} gave. */
    public static Roles of(Collection<RoleDef> all) {
        Roles roles = new Roles();
        all.forEach(roles::put);
        return roles;
    }

    /** In the order of their creation, the two built-in roles first. */
    public Collection<RoleDef> all() {
        return Collections.unmodifiableCollection(byId.values());
    }

    /** The changes that make these roles out of the initial ones. */
    public List<RoleChange> recreation() {
        List<RoleChange> changes = new ArrayList<>();
        all().forEach(role -> changes.add(new RoleChange.Create(role.afresh())));
        require(PUBLIC.id())
                .afresh()
                .unsettled()
                .forEach(each -> changes.add(new RoleChange.RevokeByName(PUBLIC.id(), each)));
        require(PUBLIC.id())
                .grants()
                .forEach((relation, privileges) ->
                        changes.add(new RoleChange.SetPrivileges(PUBLIC.id(), List.of(relation), privileges, true)));
        return changes;
    }

    public Optional<RoleDef> find(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    public Optional<RoleDef> find(long id) {
        return Optional.ofNullable(byId.get(id));
    }

    public boolean isSuperuser(long role) {
        RoleDef found = byId.get(role);
        return found != null && found.superuser();
    }

    /** Whether a role has a privilege, in any way. A role that has been dropped has none. */
    public boolean allows(long role, Privilege privilege, long relation) {
        if (isSuperuser(role)) {
            return true;
        }
        for (RoleDef holder : withGroups(role).values()) {
            if (holder.grants().getOrDefault(relation, List.of()).contains(privilege)) {
                return true;
            }
        }
        return false;
    }

    /** Whether a role has another's rights: it is that one, a member of it at any depth, or a superuser. */
    public boolean actsAs(long role, long other) {
        return isSuperuser(role) || withGroups(role).containsKey(other);
    }

    /** The role and all that it is a member of, at any depth. */
    private Map<Long, RoleDef> withGroups(long role) {
        Map<Long, RoleDef> found = new HashMap<>();
        Deque<Long> left = new ArrayDeque<>(byId.containsKey(role) ? List.of(role, PUBLIC.id()) : List.of());
        while (!left.isEmpty()) {
            RoleDef next = byId.get(left.remove());
            if (next != null && found.put(next.id(), next) == null) {
                left.addAll(next.groups());
            }
        }
        return found;
    }

    /**
     * These roles after some changes. One that has been made already is harmless.
     *
     * @param exists whether an object exists. Grants on others are forgotten when their role's next change.
     * @throws SqlException if a name is taken, a role is gone, or a membership would be circular
     */
    public Roles apply(List<RoleChange> changes, LongPredicate exists) {
        if (changes.isEmpty()) {
            return this;
        }
        Roles next = of(all());
        for (RoleChange change : changes) {
            switch (change) {
                case RoleChange.Create(RoleDef role) -> next.create(role);
                case RoleChange.Drop(long role) -> next.drop(role);
                case RoleChange.Alter alter -> next.alter(alter);
                case RoleChange.SetPassword set -> next.setPassword(set);
                case RoleChange.SetPrivileges set -> next.setPrivileges(set, exists);
                case RoleChange.SetMembership set -> next.setMembership(set);
                case RoleChange.RevokeByName(long role, Revocation revocation) -> next.remember(role, revocation);
                case RoleChange.SettleRevocations(String source, long tickMicros) -> next.settle(source, tickMicros);
            }
        }
        return next;
    }

    private void create(RoleDef role) {
        if (byId.containsKey(role.id())) {
            return;
        }
        if (byName.containsKey(role.name())) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, "role \"" + role.name() + "\" already exists");
        }
        put(role);
    }

    private void drop(long id) {
        if (byId.containsKey(id)) {
            byName.remove(changeable(id).name());
            byId.remove(id);
        }
    }

    private void alter(RoleChange.Alter alter) {
        RoleDef role = changeable(alter.role());
        boolean login = Objects.requireNonNullElse(alter.login(), role.login());
        boolean superuser = Objects.requireNonNullElse(alter.superuser(), role.superuser());
        put(new RoleDef(
                role.id(),
                role.name(),
                login,
                superuser,
                role.password(),
                role.groups(),
                role.grants(),
                role.revocations()));
    }

    private void setPassword(RoleChange.SetPassword set) {
        RoleDef role = changeable(set.role());
        put(new RoleDef(
                role.id(),
                role.name(),
                role.login(),
                role.superuser(),
                set.password(),
                role.groups(),
                role.grants(),
                role.revocations()));
    }

    private void setPrivileges(RoleChange.SetPrivileges set, LongPredicate exists) {
        RoleDef role = require(set.role());
        Map<Long, List<Privilege>> grants = new TreeMap<>(role.grants());
        for (long relation : set.relations()) {
            Set<Privilege> held = EnumSet.noneOf(Privilege.class);
            held.addAll(grants.getOrDefault(relation, List.of()));
            var _ = set.granted() ? held.addAll(set.privileges()) : held.removeAll(set.privileges());
            grants.put(relation, List.copyOf(held));
        }
        grants.entrySet().removeIf(grant -> grant.getValue().isEmpty() || !exists.test(grant.getKey()));
        put(role.withGrants(Collections.unmodifiableMap(grants)));
    }

    /** It stands for any earlier one of the same privileges and name, so a long outage can't pile them up. */
    private void remember(long id, Revocation revocation) {
        RoleDef role = require(id);
        if (role.unsettled().stream().noneMatch(other -> other.covers(revocation))) {
            Stream<Revocation> others = role.unsettled().stream().filter(other -> !revocation.covers(other));
            put(role.withUnsettled(Stream.concat(others, Stream.of(revocation)).toList()));
        }
    }

    private void settle(String source, long tickMicros) {
        for (RoleDef role : List.copyOf(all())) {
            put(role.withUnsettled(role.unsettled().stream()
                    .filter(revocation -> !revocation.isSettledBy(source, tickMicros))
                    .toList()));
        }
    }

    private void setMembership(RoleChange.SetMembership set) {
        RoleDef role = changeable(set.role());
        RoleDef group = changeable(set.group());
        if (set.member() && withGroups(group.id()).containsKey(role.id())) {
            throw new SqlException(
                    SqlState.INVALID_GRANT_OPERATION,
                    "role \"" + group.name() + "\" is a member of role \"" + role.name() + "\"");
        }
        Stream<Long> others = role.groups().stream().filter(id -> id != group.id() && byId.containsKey(id));
        put(role.withGroups((set.member() ? Stream.concat(others, Stream.of(group.id())) : others).toList()));
    }

    private RoleDef changeable(long id) {
        RoleDef role = require(id);
        if (id == PUBLIC.id() || id == FIRST_USER.id()) {
            throw new SqlException(
                    SqlState.RESERVED_NAME, "role \"" + role.name() + "\" is built in, and can't be changed");
        }
        return role;
    }

    private RoleDef require(long id) {
        return find(id).orElseThrow(() -> new SqlException(SqlState.UNDEFINED_OBJECT, "the role has been dropped"));
    }

    private void put(RoleDef role) {
        byId.put(role.id(), role);
        byName.put(role.name(), role);
    }
}
