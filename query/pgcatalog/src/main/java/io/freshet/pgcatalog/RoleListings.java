package io.freshet.pgcatalog;

import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.Property;
import io.freshet.catalog.access.Privilege;
import io.freshet.catalog.access.RoleDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What {@code pg_catalog} shows of roles. No relation has their passwords. */
final class RoleListings {
    private static final String HIDDEN = "********";

    private RoleListings() {}

    static void define() {
        Listings.define("pg_authid pg_shadow", (image, _) -> {
            if (!image.isSuperuser()) {
                throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for table pg_authid");
            }
        });
        Listings.define("pg_authid", (image, sheet) -> image.roles().forEach((oid, role) -> role(oid, role, sheet)));
        Listings.define(
                "pg_roles",
                (image, sheet) -> image.roles()
                        .forEach((oid, role) -> role(oid, role, sheet)
                                .set("rolpassword", HIDDEN)
                                .set("rolconfig", settings(image, role.id()))));
        Listings.define(
                "pg_user pg_shadow",
                (image, sheet) -> image.roles().values().stream()
                        .filter(RoleDef::login)
                        .forEach(role -> sheet.row()
                                .set("usename", role.name())
                                .set("usesysid", image.oids.of(role.id()))
                                .set("usesuper", role.superuser())
                                .setEach(false, "usecreatedb", "userepl", "usebypassrls")
                                .set("passwd", HIDDEN)
                                .set("useconfig", settings(image, role.id()))));
        Listings.define(
                "pg_group",
                (image, sheet) -> image.roles().values().stream()
                        .filter(role -> !role.login())
                        .forEach(group -> sheet.row()
                                .set("groname", group.name())
                                .set("grosysid", image.oids.of(group.id()))
                                .set(
                                        "grolist",
                                        image.roles().values().stream()
                                                .filter(role -> role.groups().contains(group.id()))
                                                .map(role -> image.oids.of(role.id()))
                                                .toList())));
        Listings.define(
                "pg_auth_members",
                (image, sheet) -> image.roles()
                        .forEach((oid, role) -> groupsOf(image, role)
                                .forEach(group -> sheet.row()
                                        .set("oid", Oids.of(role.id() + " in " + group.id()))
                                        .set("roleid", image.oids.of(group.id()))
                                        .set("member", oid)
                                        .set("grantor", Oids.FIRST_USER)
                                        .setEach(true, "inherit_option", "set_option"))));
        Listings.define("pg_db_role_setting", (image, sheet) -> {
            setting(Oids.DATABASE, 0, settings(image, CatalogObject.DATABASE.id()), sheet);
            image.roles().forEach((oid, role) -> setting(0, oid, settings(image, role.id()), sheet));
        });
        Listings.define("pg_default_acl", RoleListings::defaultGrants);
    }

    static Stream<RoleDef> groupsOf(Image image, RoleDef role) {
        return role.groups().stream()
                .flatMap(id -> Stream.ofNullable(image.roles().get(image.oids.of(id))));
    }

    private static Sheet role(long oid, RoleDef role, Sheet sheet) {
        return sheet.row()
                .set("oid", oid)
                .set("rolname", role.name())
                .set("rolsuper", role.superuser())
                .set("rolcanlogin", role.login())
                .set("rolinherit", true)
                .setEach(false, "rolcreaterole", "rolcreatedb", "rolreplication", "rolbypassrls")
                .set("rolconnlimit", -1);
    }

    private static @Nullable List<String> settings(Image image, long object) {
        List<String> own = image.catalog.settingsOf(object).stream()
                .filter(setting -> setting.object() == object)
                .map(setting -> setting.name() + "=" + setting.value())
                .distinct()
                .toList();
        return own.isEmpty() ? null : own;
    }

    private static void setting(long database, long role, @Nullable List<String> values, Sheet sheet) {
        if (values != null) {
            sheet.row().set("setdatabase", database).set("setrole", role).set("setconfig", values);
        }
    }

    /** As in PostgreSQL, a rule for every schema repeats the owner's own privileges, and one for a single schema doesn't. */
    private static void defaultGrants(Image image, Sheet sheet) {
        Map<List<Long>, Map<Long, Set<String>>> rules = new LinkedHashMap<>();
        image.catalog.properties(Property.DefaultGrant.class).forEach(rule -> {
            long owner = image.oids.of(rule.object());
            long schema = rule.scope() == CatalogObject.DATABASE.id() ? 0 : image.oids.of(rule.scope());
            if (image.roles().containsKey(owner) && Grants.isShown(image, image.oids.of(rule.grantee()))) {
                rules.computeIfAbsent(List.of(owner, schema), _ -> new LinkedHashMap<>())
                        .merge(
                                image.oids.of(rule.grantee()),
                                Set.of(rule.privilege().name()),
                                Grants::union);
            }
        });
        Map<List<Long>, List<Privilege>> renounced = new HashMap<>();
        image.roles().forEach((oid, role) -> {
            List<Privilege> lost = image.catalog.rights().renounced(role.id());
            if (!lost.isEmpty()) {
                renounced.put(List.of(oid, 0L), lost);
                rules.putIfAbsent(List.of(oid, 0L), Map.of());
            }
        });
        rules.forEach((key, granted) -> sheet.row()
                .set("oid", Oids.of(key.toString()))
                .set("defaclrole", key.getFirst())
                .set("defaclnamespace", key.getLast())
                .set("defaclobjtype", 'r')
                .set(
                        "defaclacl",
                        Grants.items(
                                image,
                                key.getLast() == 0 ? 'r' : 'c',
                                key.getFirst(),
                                renounced.getOrDefault(key, List.of()),
                                granted)));
    }
}
