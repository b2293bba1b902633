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
import java.util.stream.Collectors;

/** What {@code pg_catalog} shows of roles and their privileges. */
final class RoleCatalog {
    private RoleCatalog() {}

    /** A relation's {@code relacl}: the owner's privileges, and those of the roles that the caller can see. */
    static List<String> accessList(Caller caller, long relation) {
        String owner = Roles.FIRST_USER.name();
        List<String> items = new ArrayList<>(List.of(owner + "=" + letters(List.of(Privilege.values())) + "/" + owner));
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

    private static long roleOid(long id) {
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
                .fixed(BOOLEAN, true, "inherit_option")
                .fixed(BOOLEAN, false, "admin_option", "set_option");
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
