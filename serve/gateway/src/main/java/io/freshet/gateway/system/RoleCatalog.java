package io.freshet.gateway.system;

import static io.freshet.expr.SqlType.BOOLEAN;
import static io.freshet.expr.SqlType.INT4;
import static io.freshet.expr.SqlType.NAME;
import static io.freshet.expr.SqlType.OID;
import static io.freshet.expr.SqlType.TIMESTAMPTZ;

import io.freshet.expr.function.Identifiers;
import io.freshet.plan.access.Privilege;
import io.freshet.plan.access.RoleDef;
import io.freshet.plan.access.Roles;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What {@code pg_catalog} shows of roles and their privileges. */
final class RoleCatalog {
    private RoleCatalog() {}

    /** A relation's {@code relacl}: the owner's privileges, and those of the roles that the caller can see. */
    static List<String> accessList(Caller caller, long relation) {
        return accessList(caller, relation, Privilege.ON_RELATIONS);
    }

    static List<String> accessList(Caller caller, long relation, List<Privilege> ofOwner) {
        String owner = Identifiers.quote(Objects.requireNonNullElse(ownerName(caller, relation), "unknown"));
        List<String> items = new ArrayList<>(List.of(owner + "=" + letters(ofOwner) + "/" + owner));
        for (RoleDef role : caller.catalog().roles().all()) {
            List<Privilege> held = role.grants().get(relation);
            boolean everyone = role.id() == Roles.PUBLIC.id();
            if (held != null && (everyone || isVisible(caller, role))) {
                items.add((everyone ? "" : Identifiers.quote(role.name())) + "=" + letters(held) + "/" + owner);
            }
        }
        return items;
    }

    private static String letters(List<Privilege> privileges) {
        return privileges.stream()
                .map(privilege -> switch (privilege) {
                    case SELECT -> "r";
                    case INSERT -> "a";
                    case UPDATE -> "w";
                    case DELETE -> "d";
                    case TRUNCATE -> "D";
                    case USAGE -> "U";
                    case CREATE -> "C";
                })
                .collect(Collectors.joining());
    }

    /** A superuser sees every role, and anyone else only itself. */
    private static boolean isVisible(Caller caller, RoleDef role) {
        return role.id() == caller.user().role() || caller.user().isSuperuser(caller.catalog());
    }

    private static List<RoleDef> visibleRoles(Caller caller) {
        return caller.catalog().roles().all().stream()
                .filter(role -> role.id() != Roles.PUBLIC.id())
                .filter(role -> isVisible(caller, role))
                .toList();
    }

    /** The roles whose names the caller is told, as owners: those that it can act as, and the first user. */
    static Stream<RoleDef> named(Caller caller) {
        return caller.catalog().roles().all().stream().filter(role -> isNamed(caller, role.id()));
    }

    private static boolean isNamed(Caller caller, long role) {
        return role == Roles.FIRST_USER.id()
                || (role != Roles.PUBLIC.id()
                        && caller.catalog().roles().actsAs(caller.user().roleIn(caller.catalog()), role));
    }

    static @Nullable String ownerName(Caller caller, long object) {
        return caller.catalog()
                .roles()
                .find(caller.catalog().rights().ownerOf(object))
                .filter(role -> isNamed(caller, role.id()))
                .map(RoleDef::name)
                .orElse(null);
    }

    static long ownerOid(Caller caller, long object) {
        return roleOid(caller.catalog().rights().ownerOf(object));
    }

    static long roleOid(long id) {
        return id == Roles.FIRST_USER.id() ? PgCatalog.OWNER : PgCatalog.FIRST_FREE_OID + id % (1 << 28);
    }

    static SystemRelation.Builder<Map.Entry<Long, Long>> memberships() {
        return SystemRelation.of(
                        "pg_catalog.pg_auth_members",
                        caller -> visibleRoles(caller).stream()
                                .flatMap(role -> role.groups().stream().map(group -> Map.entry(role.id(), group)))
                                .toList())
                .column("roleid", OID, membership -> roleOid(membership.getValue()))
                .column("member", OID, membership -> roleOid(membership.getKey()))
                .fixed(OID, PgCatalog.OWNER, "grantor")
                .fixed(BOOLEAN, true, "inherit_option", "set_option")
                .fixed(BOOLEAN, false, "admin_option");
    }

    static SystemRelation.Builder<RoleDef> roles() {
        return SystemRelation.of("pg_catalog.pg_roles", RoleCatalog::visibleRoles)
                .column("oid", OID, role -> roleOid(role.id()))
                .column("rolname", NAME, RoleDef::name)
                .column("rolsuper", BOOLEAN, RoleDef::superuser)
                .column("rolcanlogin", BOOLEAN, RoleDef::login)
                .fixed(BOOLEAN, true, "rolinherit")
                .fixed(BOOLEAN, false, "rolcreaterole", "rolcreatedb", "rolreplication", "rolbypassrls")
                .fixed(INT4, -1, "rolconnlimit")
                .fixed(TIMESTAMPTZ, null, "rolvaliduntil");
    }
}
