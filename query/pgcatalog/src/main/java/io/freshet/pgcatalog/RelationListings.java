package io.freshet.pgcatalog;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.Property;
import io.freshet.plan.SortKey;
import io.freshet.sql.rel.Lists;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@code pg_catalog} shows of schemas, tables, views, their columns and their indexes. */
final class RelationListings {
    private static final int HEAP = 2;

    /** Every index is shown as one, since clients know no other kind that can be unique. */
    private static final int BTREE = 403;

    private RelationListings() {}

    static void define() {
        Listings.defineForAll(
                "pg_namespace",
                (image, sheet) -> image.schemas.forEach((name, oid) -> sheet.row()
                        .set("oid", oid)
                        .set("nspname", name)
                        .set(
                                "nspowner",
                                image.ownerOid(image.catalog.schemaNamed(name).orElse(0L)))
                        .set("nspacl", Grants.ofSchema(image, name))));
        Listings.defineForAll(
                "pg_class", (image, sheet) -> image.withParts().forEach(each -> relation(image, each, sheet)));
        Listings.defineForAll(
                "pg_attribute",
                (image, sheet) -> image.withParts()
                        .forEach(each -> each.columns().forEach(column -> attribute(each, column, sheet))));
        Listings.define(
                "pg_attrdef",
                (image, sheet) -> image.relations(Relation.TABLE)
                        .forEach(table -> table.liveColumns().stream()
                                .filter(column -> column.definition().defaultValue() != null)
                                .forEach(column -> sheet.row()
                                        .set("oid", column.oid())
                                        .set("adrelid", table.oid())
                                        .set("adnum", column.number())
                                        .set("adbin", column.defaultText()))));
        Listings.define("pg_index", (image, sheet) -> image.indexes().forEach(each -> index(each, sheet)));
        Listings.define(
                "pg_constraint",
                (image, sheet) -> Constraint.all(image).values().forEach(each -> constraint(image, each, sheet)));
        Listings.define(
                "pg_rewrite",
                (image, sheet) -> image.relations.stream()
                        .filter(Relation::isView)
                        .forEach(view -> sheet.row()
                                .set("oid", view.oid())
                                .set("rulename", "_RETURN")
                                .set("ev_class", view.oid())
                                .set("ev_type", '1')
                                .set("ev_enabled", 'O')
                                .set("is_instead", true)
                                .setEach("<>", "ev_qual", "ev_action")));
        defineViews();
        defineStatistics();
    }

    private static void relation(Image image, Relation relation, Sheet sheet) {
        boolean isIndex = relation.kind() == Relation.INDEX;
        boolean isPart = isIndex || relation.kind() == Relation.SEQUENCE;

        sheet.row()
                .set("oid", relation.oid())
                .set("relname", relation.name())
                .set("relnamespace", image.schemaOid(relation.schema()))
                .set("relowner", image.ownerOid(relation.id()))
                .set("relkind", relation.kind())
                .set("relam", isIndex ? BTREE : isPart || relation.kind() == Relation.VIEW ? 0 : HEAP)
                .set("relnatts", relation.columns().size())
                .set("relhasindex", !relation.indexes().isEmpty())
                .set("relhasrules", relation.isView())
                .set("reltuples", -1.0)
                .set("relpersistence", 'p')
                .set("relreplident", isPart || relation.kind() == Relation.VIEW || relation.isBuiltIn() ? 'n' : 'd')
                .set("relispopulated", true)
                .set("relacl", isPart ? null : Grants.ofRelation(image, relation))
                .set("reloptions", isPart ? null : optionsOf(relation.id(), image.catalog));
    }

    private static @Nullable List<String> optionsOf(long relation, Catalog catalog) {
        if (catalog.inlined(relation).filter(InlinedDef::asInvoker).isPresent()) {
            return List.of("security_invoker=true");
        }
        return Property.Expiry.of(relation, catalog)
                .flatMap(expiry -> catalog.tableOfRelation(relation).map(expiry::options))
                .map(options -> options.entrySet().stream()
                        .map(Object::toString)
                        .sorted()
                        .toList())
                .orElse(null);
    }

    private static void attribute(Relation relation, Relation.Column column, Sheet sheet) {
        Facts.Fact type = Types.storageOf(column);
        sheet.row()
                .set("attrelid", relation.oid())
                .set("attname", column.name())
                .set("attnum", column.number())
                .set("atttypid", column.typeOid())
                .set("atttypmod", column.type().modifier())
                .set("attndims", column.type().isArray() && relation.kind() == Relation.TABLE ? 1 : 0)
                .set("attlen", type.number("typlen"))
                .set("attbyval", type.is("typbyval"))
                .set("attalign", type.text("typalign").charAt(0))
                .set("attstorage", type.text("typstorage").charAt(0))
                .set("attnotnull", column.definition().notNull())
                .set("atthasdef", column.definition().defaultValue() != null)
                .set("attisdropped", column.dropped())
                .set("attislocal", true)
                .set(
                        "attcollation",
                        relation.isBuiltIn() ? type.number("typcollation") : Types.collationOid(column.type()));
    }

    private static void index(Relation.Indexed each, Sheet sheet) {
        List<SortKey> keys = each.index().keys();
        sheet.row()
                .set("indexrelid", each.index().oid())
                .set("indrelid", each.on().oid())
                .setEach(keys.size(), "indnatts", "indnkeyatts")
                .setEach(each.index().primary(), "indisprimary", "indisunique")
                .setEach(true, "indimmediate", "indisvalid", "indisready", "indislive")
                .set("indkey", each.keyNumbers())
                .set("indcollation", Lists.map(each.columns(), column -> Types.collationOid(column.type())))
                .set("indclass", Lists.map(each.columns(), column -> Types.operatorClass(column.type())))
                .set("indoption", Lists.map(keys, key -> (key.descending() ? 1 : 0) + (key.nullsFirst() ? 2 : 0)));
    }

    private static void constraint(Image image, Constraint constraint, Sheet sheet) {
        sheet.row()
                .set("oid", constraint.oid())
                .set("conname", constraint.name())
                .set("connamespace", image.schemaOid(constraint.table().schema()))
                .set("contype", constraint.isKey() ? 'p' : 'n')
                .set("conrelid", constraint.table().oid())
                .set("conindid", constraint.isKey() ? constraint.oid() : 0)
                .set("conkey", Lists.map(constraint.columns(), Relation.Column::number))
                .setEach(' ', "confupdtype", "confdeltype", "confmatchtype")
                .setEach(true, "conenforced", "convalidated", "conislocal")
                .set("connoinherit", constraint.isKey());
    }

    private static void defineViews() {
        Listings.defineForAll(
                "pg_tables",
                (image, sheet) -> image.relations(Relation.TABLE)
                        .forEach(table -> named(image, table, "table", sheet)
                                .set("hasindexes", !table.indexes().isEmpty())
                                .setEach(false, "hasrules", "hastriggers", "rowsecurity")));
        Listings.defineForAll(
                "pg_views",
                (image, sheet) -> image.relations(Relation.VIEW)
                        .forEach(view -> named(image, view, "view", sheet).setQuery("definition", image, view)));
        Listings.define(
                "pg_matviews",
                (image, sheet) -> image.relations(Relation.MATERIALIZED_VIEW)
                        .forEach(view -> named(image, view, "matview", sheet)
                                .set("hasindexes", !view.indexes().isEmpty())
                                .set("ispopulated", true)
                                .setQuery("definition", image, view)));
        Listings.define(
                "pg_indexes",
                (image, sheet) -> image.indexes()
                        .forEach(each -> sheet.row()
                                .set("schemaname", each.on().schema())
                                .set("tablename", each.on().name())
                                .set("indexname", each.index().name())
                                .set(
                                        "indexdef",
                                        Definitions.ofIndex(
                                                each, each.on().qualifiedName().quoted()))));
    }

    private static Sheet named(Image image, Relation relation, String prefix, Sheet sheet) {
        return sheet.row()
                .set("schemaname", relation.schema())
                .set(prefix + "name", relation.name())
                .set(prefix + "owner", image.ownerName(relation.id()));
    }

    /** Nothing is counted, so the figures are NULL. */
    private static void defineStatistics() {
        Listings.define(
                "pg_stat_all_tables pg_stat_user_tables pg_statio_all_tables pg_statio_user_tables pg_stat_xact_all_tables pg_stat_xact_user_tables",
                (image, sheet) -> image.relations.stream()
                        .filter(each -> each.kind() != Relation.VIEW)
                        .forEach(each -> counted(each, sheet)));
        Listings.define(
                "pg_stat_all_indexes pg_stat_user_indexes pg_statio_all_indexes pg_statio_user_indexes",
                (image, sheet) -> image.indexes()
                        .forEach(each -> counted(each.on(), sheet)
                                .set("indexrelid", each.index().oid())
                                .set("indexrelname", each.index().name())));
    }

    private static Sheet counted(Relation relation, Sheet sheet) {
        return sheet.row()
                .set("relid", relation.oid())
                .set("schemaname", relation.schema())
                .set("relname", relation.name());
    }
}
