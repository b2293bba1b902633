package io.freshet.pgcatalog;

import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.access.RoleDef;
import io.freshet.core.Check;
import io.freshet.expr.value.GrantType;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.print.QueryText;
import io.freshet.sql.rel.Lists;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The standard's catalog. Unlike PostgreSQL's, it lists materialized views, as views, since they are what people come to read. */
final class StandardListings {
    private static final String DATABASE = CatalogObject.DATABASE.name();
    private static final String NO = "NO";
    private static final Set<String> ON_COLUMNS = Set.of("SELECT", "INSERT", "UPDATE", "REFERENCES");

    private StandardListings() {}

    static void define() {
        Listings.defineBuiltIn(
                "information_schema_catalog_name", sheet -> sheet.row().set("catalog_name", DATABASE));
        Listings.defineBuiltIn(
                "character_sets",
                sheet -> sheet.row()
                        .setEach("UTF8", "character_set_name", "form_of_use")
                        .set("character_repertoire", "UCS")
                        .setName("default_collate", Schemas.SYSTEM, "C"));
        Listings.define(
                "collations collation_character_set_applicability",
                (image, sheet) -> Types.collations(image)
                        .values()
                        .forEach(name -> sheet.row()
                                .setName("collation", Schemas.SYSTEM, name)
                                .setIfPresent("pad_attribute", "NO PAD")
                                .setIfPresent("character_set_name", "UTF8")));
        Listings.defineForAll(
                "schemata",
                (image, sheet) -> image.schemas
                        .keySet()
                        .forEach(name -> sheet.row()
                                .set("catalog_name", DATABASE)
                                .set("schema_name", name)
                                .set(
                                        "schema_owner",
                                        image.ownerName(
                                                image.catalog.schemaNamed(name).orElse(0L)))));
        defineRelations();
        defineConstraints();
        defineGrants();
        defineRoutines();
    }

    private static void defineRelations() {
        Listings.defineForAll(
                "tables",
                (image, sheet) -> image.relations.forEach(relation -> row(relation, sheet)
                        .set("table_type", relation.isView() ? "VIEW" : "BASE TABLE")
                        .set("is_insertable_into", yesOrNo(Privileges.isWritable(image, relation)))
                        .set("is_typed", NO)));
        Listings.defineForAll(
                "columns",
                (image, sheet) -> image.relations.forEach(relation -> relation.liveColumns()
                        .forEach(column -> {
                            row(relation, sheet)
                                    .set("column_name", column.name())
                                    .set("ordinal_position", column.number())
                                    .set("column_default", column.defaultText())
                                    .set(
                                            "is_nullable",
                                            yesOrNo(!column.definition().notNull()))
                                    .set("dtd_identifier", Integer.toString(column.number()))
                                    .setEach(NO, "is_self_referencing", "is_identity", "identity_cycle")
                                    .set("is_generated", "NEVER")
                                    .set("is_updatable", yesOrNo(Privileges.isWritable(image, relation)));
                            StandardTypes.describeColumn(image, column, sheet);
                        })));
        Listings.define(
                "element_types",
                (image, sheet) -> image.relations.forEach(relation -> relation.liveColumns().stream()
                        .filter(column -> column.type().isArray())
                        .forEach(column -> StandardTypes.describe(
                                        image,
                                        column.type().elementType().oid(),
                                        column.type().elementType(),
                                        "udt",
                                        sheet.row())
                                .setName("object", relation.schema(), relation.name())
                                .set("object_type", "TABLE")
                                .set("collection_type_identifier", Integer.toString(column.number()))
                                .set("dtd_identifier", "a" + column.number()))));
        Listings.defineForAll(
                "views",
                (image, sheet) -> views(image)
                        .forEach(view -> row(view, sheet)
                                .setQuery("view_definition", image, view)
                                .set("check_option", "NONE")
                                .setEach(
                                        NO,
                                        "is_updatable",
                                        "is_insertable_into",
                                        "is_trigger_updatable",
                                        "is_trigger_deletable",
                                        "is_trigger_insertable_into")));
        Listings.define(
                "view_table_usage",
                (image, sheet) -> views(image)
                        .forEach(view -> Dependencies.relationsOf(image, view.id())
                                .forEach(use ->
                                        row(use.relation(), sheet).setName("view", view.schema(), view.name()))));
        Listings.define(
                "view_column_usage",
                (image, sheet) -> views(image)
                        .forEach(view -> Dependencies.relationsOf(image, view.id())
                                .forEach(use -> use.columns()
                                        .forEach(column -> row(use.relation(), sheet)
                                                .setName("view", view.schema(), view.name())
                                                .set("column_name", column.name())))));
        Listings.define(
                "view_routine_usage",
                (image, sheet) -> views(image)
                        .forEach(view -> Dependencies.routinesOf(image, view.id())
                                .forEach(routine -> specific(routine, row(view, sheet)))));
    }

    private static void defineConstraints() {
        Listings.define(
                "table_constraints",
                (image, sheet) -> constraints(image)
                        .forEach(constraint -> row(constraint, sheet)
                                .set("constraint_type", constraint.isKey() ? "PRIMARY KEY" : "CHECK")
                                .setEach(NO, "is_deferrable", "initially_deferred")
                                .set("enforced", yesOrNo(true))));
        Listings.define(
                "check_constraints",
                (image, sheet) -> constraints(image)
                        .filter(each -> !each.isKey())
                        .forEach(constraint -> sheet.row()
                                .setName("constraint", constraint.table().schema(), constraint.name())
                                .set(
                                        "check_clause",
                                        constraint.columns().getFirst().name() + " IS NOT NULL")));
        Listings.define(
                "constraint_table_usage",
                (image, sheet) -> constraints(image).filter(Constraint::isKey).forEach(key -> row(key, sheet)));
        Listings.define(
                "constraint_column_usage",
                (image, sheet) -> constraints(image)
                        .forEach(each -> each.columns()
                                .forEach(column -> row(each, sheet).set("column_name", column.name()))));
        Listings.define(
                "key_column_usage",
                (image, sheet) -> constraints(image)
                        .filter(Constraint::isKey)
                        .forEach(key -> key.columns()
                                .forEach(column -> row(key, sheet)
                                        .set("column_name", column.name())
                                        .set("ordinal_position", key.columns().indexOf(column) + 1))));
    }

    private static void defineGrants() {
        Listings.define(
                "enabled_roles",
                (image, sheet) ->
                        enabledRoles(image).forEach(role -> sheet.row().set("role_name", role.name())));
        Listings.define(
                "applicable_roles",
                (image, sheet) -> enabledRoles(image)
                        .forEach(role -> RoleListings.groupsOf(image, role)
                                .forEach(group -> sheet.row()
                                        .set("grantee", role.name())
                                        .set("role_name", group.name())
                                        .set("is_grantable", NO))));
        for (boolean ofRoles : List.of(false, true)) {
            Listings.define(
                    ofRoles ? "role_table_grants" : "table_privileges",
                    (image, sheet) -> image.relations.forEach(relation -> grants(image, relation, ofRoles)
                            .forEach(grant -> grant(image, grant, row(relation, sheet))
                                    .set(
                                            "with_hierarchy",
                                            yesOrNo(grant.privilege().equals("SELECT"))))));
            Listings.define(
                    ofRoles ? "role_column_grants" : "column_privileges",
                    (image, sheet) -> image.relations.forEach(relation -> grants(image, relation, ofRoles)
                            .filter(grant -> ON_COLUMNS.contains(grant.privilege()))
                            .forEach(grant -> relation.liveColumns()
                                    .forEach(column -> grant(image, grant, row(relation, sheet))
                                            .set("column_name", column.name())))));
        }
        Listings.define(
                "routine_privileges role_routine_grants",
                (image, sheet) -> Routine.made(image)
                        .values()
                        .forEach(routine -> Grants.initial(image, 'f', image.ownerOid(idOf(routine))).stream()
                                .flatMap(GrantType::explode)
                                .forEach(grant -> grant(image, grant, row(routine, sheet)))));
    }

    private static void defineRoutines() {
        Listings.define(
                "routines",
                (image, sheet) -> Routine.made(image).values().forEach(routine -> {
                    long result = routine.row().number("prorettype");
                    StandardTypes.describe(image, result, Types.standIn(result), "type_udt", row(routine, sheet))
                            .set("routine_type", "FUNCTION")
                            .set("dtd_identifier", "0")
                            .setEach("SQL", "routine_body", "external_language")
                            .set(
                                    "routine_definition",
                                    QueryText.of(
                                            Check.notNull(routine.made(), "the function"), image.catalog, image.system))
                            .set("parameter_style", "GENERAL")
                            .set(
                                    "is_deterministic",
                                    yesOrNo(routine.row().text("provolatile").equals("i")))
                            .set("sql_data_access", "MODIFIES")
                            .set("is_null_call", yesOrNo(routine.row().is("proisstrict")))
                            .set("schema_level_routine", yesOrNo(true))
                            .set("max_dynamic_result_sets", 0)
                            .set("security_type", "INVOKER")
                            .setEach(NO, "as_locator", "is_udt_dependent");
                }));
        Listings.define(
                "parameters",
                (image, sheet) -> Routine.made(image).values().forEach(routine -> {
                    List<ColumnDef> inputs =
                            Check.notNull(routine.made(), "the function").parameters();
                    List<ColumnDef> all = Lists.concat(inputs, routine.tableColumns());
                    for (int i = 0; i < all.size(); i++) {
                        ColumnDef parameter = all.get(i);
                        StandardTypes.describe(
                                        image,
                                        parameter.type().oid(),
                                        parameter.type(),
                                        "udt",
                                        specific(routine, sheet.row()))
                                .set("ordinal_position", i + 1)
                                .set("parameter_mode", i < inputs.size() ? "IN" : "OUT")
                                .setEach(NO, "is_result", "as_locator")
                                .set("parameter_name", parameter.name().isEmpty() ? null : parameter.name())
                                .set("dtd_identifier", Integer.toString(i + 1))
                                .set("parameter_default", Definitions.text(parameter.defaultValue()));
                    }
                }));
        Listings.define(
                "routine_table_usage",
                (image, sheet) -> Routine.made(image)
                        .values()
                        .forEach(routine -> Dependencies.relationsOf(image, idOf(routine))
                                .forEach(use -> row(routine, sheet)
                                        .setName(
                                                "table",
                                                use.relation().schema(),
                                                use.relation().name()))));
    }

    private static long idOf(Routine routine) {
        return Check.notNull(routine.made(), "the function").id();
    }

    private static Stream<Relation> views(Image image) {
        return image.relations.stream().filter(Relation::isView);
    }

    private static Stream<Constraint> constraints(Image image) {
        return Constraint.all(image).values().stream();
    }

    private static Stream<RoleDef> enabledRoles(Image image) {
        return image.roles().values().stream().filter(role -> image.actsAs(role.id()));
    }

    /** Those to or from a role that the reader can act as and, unless only roles count, those to everyone. The standard has no MAINTAIN. */
    private static Stream<GrantType.Granted> grants(Image image, Relation relation, boolean ofRoles) {
        Predicate<Long> isEnabled =
                oid -> Stream.ofNullable(image.roles().get(oid)).anyMatch(role -> image.actsAs(role.id()));
        return Grants.allOn(image, relation)
                .filter(grant -> !grant.privilege().equals("MAINTAIN")
                        && (isEnabled.test(grant.grantor())
                                || isEnabled.test(grant.grantee())
                                || (!ofRoles && grant.grantee() == 0)));
    }

    private static Sheet grant(Image image, GrantType.Granted grant, Sheet sheet) {
        return sheet.set("grantor", Grants.name(image, grant.grantor()))
                .set("grantee", grant.grantee() == 0 ? "PUBLIC" : Grants.name(image, grant.grantee()))
                .set("privilege_type", grant.privilege())
                .set("is_grantable", yesOrNo(grant.grantee() == grant.grantor()));
    }

    private static Sheet row(Relation relation, Sheet sheet) {
        return sheet.row().setName("table", relation.schema(), relation.name());
    }

    private static Sheet row(Constraint constraint, Sheet sheet) {
        return row(constraint.table(), sheet)
                .setName("constraint", constraint.table().schema(), constraint.name());
    }

    private static Sheet row(Routine routine, Sheet sheet) {
        return specific(routine, sheet.row())
                .setName("routine", routine.name().schema(), routine.name().name());
    }

    private static Sheet specific(Routine routine, Sheet sheet) {
        return sheet.setName("specific", routine.name().schema(), routine.name().name() + "_" + routine.oid());
    }

    private static String yesOrNo(boolean truth) {
        return truth ? "YES" : NO;
    }
}
