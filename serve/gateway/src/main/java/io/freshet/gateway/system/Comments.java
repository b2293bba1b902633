package io.freshet.gateway.system;

import io.freshet.expr.SqlType;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogEntry;
import io.freshet.plan.CatalogObject;
import io.freshet.plan.Property;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What COMMENT has said of the objects that a caller can see. */
final class Comments {
    private static final int OF_RELATIONS = 1259;
    private static final int OF_FUNCTIONS = 1255;
    private static final int OF_SCHEMAS = 2615;
    private static final int OF_ROLES = 1260;
    private static final int OF_DATABASES = 1262;

    /** The OIDs of the tables that list objects. */
    static final Map<String, Integer> CLASSES = Map.of(
            "pg_class",
            OF_RELATIONS,
            "pg_proc",
            OF_FUNCTIONS,
            "pg_namespace",
            OF_SCHEMAS,
            "pg_authid",
            OF_ROLES,
            "pg_database",
            OF_DATABASES);

    /** @param column from 1, or 0 for the object itself */
    record Comment(long oid, int classOid, int column, String text) {}

    private final Catalog catalog;
    private final List<Comment> found = new ArrayList<>();

    private Comments(Catalog catalog) {
        this.catalog = catalog;
    }

    static List<Comment> of(Caller caller) {
        Catalog catalog = caller.catalog();
        if (catalog.properties(Property.Comment.class).findAny().isEmpty()) {
            return List.of();
        }
        Comments comments = new Comments(catalog);
        for (Relation relation : Relation.withIndexes(caller)) {
            comments.add(relation.id(), "", relation.oid(), OF_RELATIONS, 0);
            for (int i = 0; i < relation.columns().size(); i++) {
                comments.add(relation.id(), relation.columns().get(i).name(), relation.oid(), OF_RELATIONS, i + 1);
            }
        }
        FunctionCatalog.of(caller)
                .forEach(function -> comments.add(function.id(), "", FunctionCatalog.oid(function), OF_FUNCTIONS, 0));
        for (String schema : PgCatalog.schemas(caller)) {
            catalog.schemaNamed(schema)
                    .ifPresent(id -> comments.add(id, "", PgCatalog.schemaOid(schema), OF_SCHEMAS, 0));
        }
        RoleCatalog.named(caller)
                .forEach(role -> comments.add(role.id(), "", RoleCatalog.roleOid(role.id()), OF_ROLES, 0));
        comments.add(CatalogObject.DATABASE.id(), "", PgCatalog.FIRST_FREE_OID, OF_DATABASES, 0);
        return comments.found;
    }

    private void add(long object, String column, long oid, int classOid, int number) {
        if (catalog.property(CatalogEntry.Kind.COMMENT, object, column) instanceof Property.Comment comment) {
            found.add(new Comment(oid, classOid, number, comment.text()));
        }
    }

    static SystemRelation.Builder<Comment> relation() {
        return SystemRelation.of(
                        "pg_catalog.pg_description",
                        caller -> of(caller).stream()
                                .filter(comment -> comment.classOid != OF_ROLES && comment.classOid != OF_DATABASES)
                                .toList())
                .column("objoid", SqlType.OID, Comment::oid)
                .column("classoid", SqlType.OID, Comment::classOid)
                .column("objsubid", SqlType.INT4, Comment::column)
                .column("description", SqlType.TEXT, Comment::text);
    }
}
