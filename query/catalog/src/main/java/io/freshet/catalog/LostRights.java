package io.freshet.catalog;

import io.freshet.catalog.access.Privilege;
import io.freshet.catalog.access.RoleDef;
import io.freshet.catalog.access.Roles;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells whether a gateway that still has one catalog would let some role do what a later one doesn't. It compares the two, so
 * it holds for any statement. The first user may do anything under both.
 */
public record LostRights(Catalog before, Catalog after) {
    public boolean areAny() {
        return areRevoked() || (!ordinaryRoles().isEmpty() && changesWhatIsUsedBy(ordinaryRoles()));
    }

    /** Whether any is taken from a role itself, and not by a change to an object. */
    boolean areRevoked() {
        return roles().anyMatch(this::loses) || ownerLoses();
    }

    /** The names, without their schemas, of what is dropped, renamed, replaced or given away. */
    public Set<String> changedNames() {
        return changed().stream()
                .flatMap(id -> Stream.concat(before.object(id).stream(), after.object(id).stream()))
                .map(CatalogObject::name)
                .collect(Collectors.toSet());
    }

    /** Whether it does any of that, while some role needs a right. */
    public boolean changesAny() {
        return !ordinaryRoles().isEmpty() && !changedNames().isEmpty();
    }

    /** Whether it does any of that to something which this earlier catalog has too. */
    public boolean changesAnyOf(Catalog earlier) {
        return changed().stream().anyMatch(earlier::has);
    }

    private Stream<RoleDef> roles() {
        return before.roles().all().stream().filter(role -> role.id() != Roles.FIRST_USER.id());
    }

    private List<Long> ordinaryRoles() {
        return roles().filter(role -> role.id() != Roles.PUBLIC.id() && !role.superuser())
                .map(RoleDef::id)
                .toList();
    }

    private boolean loses(RoleDef was) {
        RoleDef now = after.roles().find(was.id()).orElse(null);
        return now == null
                || (was.login() && !now.login())
                || (was.superuser() && !now.superuser())
                || (was.password() != null
                        && (now.password() == null
                                || !Arrays.equals(
                                        was.password().storedKey(),
                                        now.password().storedKey())))
                || !now.groups().containsAll(was.groups())
                || was.grants().entrySet().stream()
                        .anyMatch(grant -> !now.grants()
                                        .getOrDefault(grant.getKey(), List.of())
                                        .containsAll(grant.getValue())
                                && before.has(grant.getKey()));
    }

    private boolean ownerLoses() {
        return after.properties(Property.Renounced.class)
                .anyMatch(lost -> before.rights().ownerOf(lost.object()) != Roles.FIRST_USER.id()
                        && !before.properties.containsKey(lost.key()));
    }

    /** A role that may use a plain view sees whatever that is made of. Any role may call a function. */
    private boolean changesWhatIsUsedBy(List<Long> roles) {
        Set<Long> changed = new HashSet<>(changed());
        for (Deque<Long> left = new ArrayDeque<>(changed); !left.isEmpty(); ) {
            long object = left.remove();
            if (before.inlined(object).orElse(null) instanceof InlinedDef.Function
                    || roles.stream().anyMatch(role -> mayUse(role, object))) {
                return true;
            }
            before.inlined().stream()
                    .filter(user -> user.query().wording().inlined().anyMatch(id -> id == object))
                    .map(InlinedDef::id)
                    .filter(changed::add)
                    .forEach(left::add);
        }
        return false;
    }

    private List<Long> changed() {
        return Stream.of(
                        before.tables().stream().map(before::relationOf),
                        before.views().stream().map(ViewDef::relation),
                        before.inlined().stream().map(InlinedDef::id),
                        before.madeSchemas.keySet().stream(),
                        before.properties(Property.Owner.class).map(Property::object))
                .flatMap(ids -> ids)
                .filter(this::isChanged)
                .toList();
    }

    private boolean mayUse(long role, long object) {
        return before.rights().mayUse(role, object)
                || (before.madeSchemas.containsKey(object) && before.rights().allows(role, Privilege.USAGE, object));
    }

    private boolean isChanged(long object) {
        return !before.object(object).equals(after.object(object))
                || before.rights().ownerOf(object) != after.rights().ownerOf(object)
                || !meaningOf(object, before).equals(meaningOf(object, after));
    }

    private static Optional<List<Object>> meaningOf(long object, Catalog catalog) {
        return catalog.inlined(object).map(each -> List.of(each.query().edition(), each.asInvoker()));
    }
}
