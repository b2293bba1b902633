package io.freshet.pgcatalog;

import io.freshet.catalog.Reference;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.Wording;
import io.freshet.core.Check;
import io.freshet.expr.TypeKind;
import io.freshet.plan.TableDef;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What depends on what. As in PostgreSQL, a view's query is a rule of the view's, and here it has the view's OID. */
final class Dependencies {
    private static final char NORMAL = 'n';
    private static final char AUTOMATIC = 'a';
    private static final char INTERNAL = 'i';

    private record Part(String table, long oid, int column) {
        Part(String table, long oid) {
            this(table, oid, 0);
        }
    }

    /** A relation that a query names, with those of its columns that it needs. */
    record Use(Relation relation, List<Relation.Column> columns) {}

    private Dependencies() {}

    static void define() {
        Listings.define("pg_depend", (image, sheet) -> {
            image.relations.forEach(relation -> ofRelation(image, relation, sheet));
            Constraint.all(image).values().forEach(constraint -> ofConstraint(constraint, sheet));
            Routine.made(image).values().forEach(routine -> {
                Part function = new Part("pg_proc", routine.oid());
                add(
                        function,
                        new Part("pg_namespace", image.schemaOid(routine.name().schema())),
                        NORMAL,
                        sheet);
                ofQuery(
                        image,
                        function,
                        Check.notNull(routine.made(), "the function").id(),
                        sheet);
            });
            Types.enums(image)
                    .forEach((oid, type) -> add(
                            new Part("pg_type", oid),
                            type.isArray()
                                    ? new Part("pg_type", type.elementType().oid())
                                    : new Part("pg_namespace", Oids.PUBLIC_SCHEMA),
                            type.isArray() ? INTERNAL : NORMAL,
                            sheet));
        });
        Listings.define("pg_shdepend", (image, sheet) -> {
            image.schemas.forEach((name, oid) -> onRoles(
                    image,
                    new Part("pg_namespace", oid),
                    image.catalog.schemaNamed(name).orElseThrow(),
                    sheet));
            image.relations.forEach(
                    relation -> onRoles(image, new Part("pg_class", relation.oid()), relation.id(), sheet));
            Routine.made(image)
                    .forEach((oid, routine) -> onRoles(
                            image,
                            new Part("pg_proc", oid),
                            Check.notNull(routine.made(), "the function").id(),
                            sheet));
        });
    }

    private static void ofRelation(Image image, Relation relation, Sheet sheet) {
        Part whole = new Part("pg_class", relation.oid());
        add(whole, new Part("pg_namespace", image.schemaOid(relation.schema())), NORMAL, sheet);
        for (Relation.Column column : relation.liveColumns()) {
            if (column.type().scalar().kind() == TypeKind.ENUM) {
                add(part(relation, column), new Part("pg_type", column.typeOid()), NORMAL, sheet);
            }
            if (column.definition().defaultValue() != null) {
                add(new Part("pg_attrdef", column.oid()), part(relation, column), AUTOMATIC, sheet);
            }
        }
        Sequence.of(relation).forEach(each -> {
            Part sequence = new Part("pg_class", each.oid());
            add(sequence, new Part("pg_namespace", image.schemaOid(relation.schema())), NORMAL, sheet);
            add(sequence, part(relation, each.key()), AUTOMATIC, sheet);
            add(new Part("pg_attrdef", each.key().oid()), sequence, NORMAL, sheet);
        });
        if (relation.isView()) {
            Part rule = new Part("pg_rewrite", relation.oid());
            add(rule, whole, INTERNAL, sheet);
            ofQuery(image, rule, relation.id(), sheet);
        }
        relation.indexed()
                .filter(each -> !each.index().primary())
                .forEach(each -> each.columns()
                        .forEach(column -> add(
                                new Part("pg_class", each.index().oid()), part(relation, column), AUTOMATIC, sheet)));
    }

    private static void ofConstraint(Constraint constraint, Sheet sheet) {
        Part own = new Part("pg_constraint", constraint.oid());
        constraint.columns().forEach(column -> add(own, part(constraint.table(), column), AUTOMATIC, sheet));
        if (constraint.isKey()) {
            add(new Part("pg_class", constraint.oid()), own, INTERNAL, sheet);
        }
    }

    private static void ofQuery(Image image, Part dependent, long id, Sheet sheet) {
        for (Use use : relationsOf(image, id)) {
            if (use.columns.isEmpty()) {
                add(dependent, new Part("pg_class", use.relation.oid()), NORMAL, sheet);
            }
            use.columns.forEach(column -> add(dependent, part(use.relation, column), NORMAL, sheet));
        }
        routinesOf(image, id).forEach(routine -> add(dependent, new Part("pg_proc", routine.oid()), NORMAL, sheet));
    }

    /** Those that the text of a view or a function names, and that the role may see. */
    static List<Use> relationsOf(Image image, long id) {
        Wording wording = wordingOf(image, id);
        List<Reference> references = image.catalog
                .viewOfRelation(id)
                .map(ViewDef::meanings)
                .orElseGet(() -> image.catalog.inlined(id).orElseThrow().query().references());
        Map<Long, Use> uses = new LinkedHashMap<>();
        for (Reference reference : references) {
            if (wording.mentions().isEmpty() || wording.names(reference)) {
                image.relation(image.oids.of(reference.relation()))
                        .ifPresent(relation -> uses.putIfAbsent(
                                relation.oid(), new Use(relation, needed(image, reference, relation))));
            }
        }
        wording.inlined()
                .flatMap(inner -> image.relation(image.oids.of(inner)).stream())
                .forEach(view -> uses.putIfAbsent(view.oid(), new Use(view, List.of())));
        return List.copyOf(uses.values());
    }

    private static List<Relation.Column> needed(Image image, Reference reference, Relation relation) {
        TableDef table = image.catalog.tableOfRelation(relation.id()).orElse(null);
        return reference.columns().stream()
                .filter(Reference.Column::needed)
                .flatMap(column -> table == null
                        ? relation.column(column.name()).stream()
                        : Stream.of(reference.fieldOf(column, table, image.catalog))
                                .filter(field -> field >= 0)
                                .map(relation.liveColumns()::get))
                .toList();
    }

    static Stream<Routine> routinesOf(Image image, long id) {
        return wordingOf(image, id)
                .inlined()
                .distinct()
                .flatMap(inner -> Stream.ofNullable(Routine.made(image).get(image.oids.of(inner))));
    }

    private static Wording wordingOf(Image image, long id) {
        return image.catalog
                .viewOfRelation(id)
                .map(ViewDef::words)
                .orElseGet(() -> image.catalog.inlined(id).orElseThrow().query().wording());
    }

    private static Part part(Relation relation, Relation.Column column) {
        return new Part("pg_class", relation.oid(), column.number());
    }

    /** The first user can't be dropped, so nothing is noted of it. */
    private static void onRoles(Image image, Part object, long id, Sheet sheet) {
        long owner = image.ownerOid(id);
        Stream.concat(Stream.of(owner), Grants.on(image, id).keySet().stream())
                .distinct()
                .filter(role -> role != 0 && role != Oids.FIRST_USER)
                .forEach(role -> add(object, new Part("pg_authid", role), role == owner ? 'o' : 'a', sheet)
                        .set("dbid", Oids.DATABASE));
    }

    private static Sheet add(Part dependent, Part needed, char kind, Sheet sheet) {
        return sheet.row()
                .set("classid", SystemTables.oid(dependent.table))
                .set("objid", dependent.oid)
                .set("objsubid", dependent.column)
                .set("refclassid", SystemTables.oid(needed.table))
                .set("refobjid", needed.oid)
                .setIfPresent("refobjsubid", needed.column)
                .set("deptype", kind);
    }
}
