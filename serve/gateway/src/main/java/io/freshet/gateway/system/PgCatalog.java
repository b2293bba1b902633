package io.freshet.gateway.system;

import static io.freshet.expr.SqlType.BOOLEAN;
import static io.freshet.expr.SqlType.CHAR;
import static io.freshet.expr.SqlType.FLOAT4;
import static io.freshet.expr.SqlType.INT2;
import static io.freshet.expr.SqlType.INT4;
import static io.freshet.expr.SqlType.NAME;
import static io.freshet.expr.SqlType.OID;
import static io.freshet.expr.SqlType.TEXT;

import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.Identifiers;
import io.freshet.gateway.settings.Setting;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogObject;
import io.freshet.plan.access.Privilege;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The tables of {@code pg_catalog}, with the columns that psql and the drivers read. */
final class PgCatalog {
    /** The OID of the first user. */
    static final int OWNER = 10;

    private static final int SYSTEM_SCHEMA = 11;
    private static final int BTREE = 403;
    private static final int UTF8 = 6;
    static final int FIRST_FREE_OID = 16_384;

    /** Tables of things that Freshet doesn't have, each with its columns. */
    private static final List<String> EMPTY = List.of(
            "pg_available_extensions: name name, default_version text, comment text",
            "pg_extension: oid oid, extname name, extnamespace oid, extversion text",
            "pg_inherits: inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool",
            "pg_policy: polname name, polrelid oid, polcmd text, polpermissive bool, polroles oid[], polqual text,"
                    + " polwithcheck text",
            "pg_publication: oid oid, pubname name, puballtables bool",
            "pg_publication_namespace: pnpubid oid, pnnspid oid",
            "pg_publication_rel: prpubid oid, prrelid oid, prqual text, prattrs int2[]",
            "pg_rewrite: oid oid, rulename name, ev_class oid, ev_enabled text",
            "pg_statistic_ext: oid oid, stxrelid oid, stxnamespace oid, stxname name, stxkind text[], stxstattarget int2");

    private PgCatalog() {}

    static List<SystemRelation> relations() {
        Stream<SystemRelation.Builder<?>> filled = Stream.of(
                namespaces(),
                RoleCatalog.memberships(),
                classes(),
                attributes(),
                defaults(),
                indexes(),
                indexDefinitions(),
                constraints(),
                RoleCatalog.roles(),
                database(),
                accessMethods(),
                settings(),
                keywords(),
                tables(),
                views(),
                plainViews(),
                Comments.relation(),
                FunctionCatalog.relation());
        return Stream.concat(
                        Stream.concat(filled, TypeCatalog.relations()),
                        EMPTY.stream().map(PgCatalog::empty))
                .map(SystemRelation.Builder::build)
                .toList();
    }

    static List<String> schemas(Caller caller) {
        Catalog catalog = caller.catalog();
        List<String> sources = caller.user().sources(catalog);
        return Stream.concat(
                        Stream.of("pg_catalog", "information_schema"),
                        catalog.schemas().stream()
                                .filter(schema -> catalog.sources().contains(schema)
                                        ? sources.contains(schema) || isAllowed(caller, Privilege.CREATE, schema)
                                        : mayUse(caller, schema)))
                .toList();
    }

    static boolean mayUse(Caller caller, String schema) {
        return isAllowed(caller, Privilege.USAGE, schema);
    }

    private static boolean isAllowed(Caller caller, Privilege privilege, String schema) {
        return caller.catalog()
                .rights()
                .allows(caller.user().roleIn(caller.catalog()), privilege, idOf(caller, schema));
    }

    private static long idOf(Caller caller, String schema) {
        return caller.catalog().schemaNamed(schema).orElse(CatalogObject.DATABASE.id());
    }

    static long schemaOid(String schema) {
        return schema.equals("pg_catalog") ? SYSTEM_SCHEMA : FIRST_FREE_OID + Math.floorMod(schema.hashCode(), 1 << 28);
    }

    private static SystemRelation.Builder<String> namespaces() {
        return SystemRelation.of("pg_catalog.pg_namespace", PgCatalog::schemas)
                .column("oid", OID, PgCatalog::schemaOid)
                .column("nspname", NAME, schema -> schema)
                .byCaller("nspowner", OID, (caller, schema) -> RoleCatalog.ownerOid(caller, idOf(caller, schema)))
                .byCaller(
                        "nspacl",
                        TEXT.array(),
                        (caller, schema) -> caller.catalog().isMade(idOf(caller, schema))
                                ? RoleCatalog.accessList(
                                        caller, idOf(caller, schema), List.of(Privilege.USAGE, Privilege.CREATE))
                                : null);
    }

    private static SystemRelation.Builder<Relation> classes() {
        return SystemRelation.of("pg_catalog.pg_class", Relation::withIndexes)
                .column("oid", OID, Relation::oid)
                .column("relname", NAME, Relation::name)
                .column("relnamespace", OID, relation -> schemaOid(relation.schema()))
                .column("relkind", CHAR, Relation::kind)
                .column("relnatts", INT2, relation -> relation.columns().size())
                .column("relhasindex", BOOLEAN, relation -> !relation.indexes().isEmpty())
                .column("relam", OID, relation -> relation.kind() == Relation.INDEX ? BTREE : 0)
                .byCaller("relowner", OID, (caller, relation) -> RoleCatalog.ownerOid(caller, relation.id()))
                .fixed(OID, 0, "reltype", "reloftype", "reltablespace", "reltoastrelid")
                .fixed(INT2, 0, "relchecks")
                .fixed(INT4, 0, "relpages")
                .fixed(FLOAT4, Datum.ofDouble(-1), "reltuples")
                .fixed(CHAR, 'p', "relpersistence")
                .fixed(CHAR, 'd', "relreplident")
                .fixed(BOOLEAN, true, "relispopulated")
                .fixed(BOOLEAN, false, "relhasrules", "relhastriggers", "relhassubclass", "relispartition")
                .fixed(BOOLEAN, false, "relrowsecurity", "relforcerowsecurity")
                .column("relacl", TEXT.array(), Relation::accessList)
                .fixed(TEXT.array(), null, "reloptions")
                .fixed(TEXT, null, "relpartbound");
    }

    private static SystemRelation.Builder<Relation.Attribute> attributes() {
        return SystemRelation.of("pg_catalog.pg_attribute", Relation::attributes)
                .column("attrelid", OID, attribute -> attribute.relation().oid())
                .column("attname", NAME, attribute -> attribute.column().name())
                .column("attnum", INT2, Relation.Attribute::number)
                .column("atttypid", OID, attribute -> attribute.column().type().oid())
                .column(
                        "atttypmod",
                        INT4,
                        attribute -> attribute.column().type().modifier())
                .column(
                        "attlen",
                        INT2,
                        attribute -> attribute.column().type().kind().length())
                .column(
                        "attstorage",
                        CHAR,
                        attribute -> Types.storage(attribute.column().type()))
                .column("attnotnull", BOOLEAN, attribute -> attribute.column().notNull())
                .column("atthasdef", BOOLEAN, attribute -> attribute.column().defaultValue() != null)
                .column(
                        "attcollation",
                        OID,
                        attribute -> TypeCatalog.collationOid(attribute.column().type()))
                .fixed(TEXT.array(), null, "attacl")
                .fixed(INT2, null, "attstattarget")
                .fixed(BOOLEAN, false, "attisdropped")
                .fixed(CHAR, 0, "attidentity", "attgenerated", "attcompression");
    }

    private static SystemRelation.Builder<Relation.Attribute> defaults() {
        return SystemRelation.of(
                        "pg_catalog.pg_attrdef",
                        caller -> Relation.attributes(caller).stream()
                                .filter(attribute -> attribute.column().defaultValue() != null)
                                .toList())
                .column("adrelid", OID, attribute -> attribute.relation().oid())
                .column("adnum", INT2, Relation.Attribute::number)
                .column(
                        "adbin",
                        TEXT,
                        attribute -> Types.describe(attribute.column().defaultValue()));
    }

    private static SystemRelation.Builder<Relation.Indexed> indexDefinitions() {
        return SystemRelation.of("pg_catalog.pg_indexes", Relation::allIndexes)
                .column("schemaname", NAME, each -> each.on().schema())
                .column("tablename", NAME, each -> each.on().name())
                .column("indexname", NAME, each -> each.index().name())
                .fixed(NAME, null, "tablespace")
                .column("indexdef", TEXT, Relation.Indexed::definition);
    }

    private static SystemRelation.Builder<Relation.Indexed> indexes() {
        return SystemRelation.of("pg_catalog.pg_index", Relation::allIndexes)
                .column("indexrelid", OID, each -> each.index().oid())
                .column("indrelid", OID, each -> each.on().oid())
                .column("indnatts", INT2, each -> each.index().keys().size())
                .column("indnkeyatts", INT2, each -> each.index().keys().size())
                .column("indkey", INT2.array(), Relation.Indexed::keyNumbers)
                .column("indoption", INT2.array(), Relation.Indexed::options)
                .column("indisprimary", BOOLEAN, each -> each.index().primary())
                .column("indisunique", BOOLEAN, each -> each.index().primary())
                .fixed(BOOLEAN, true, "indisvalid")
                .fixed(BOOLEAN, false, "indisclustered", "indisreplident")
                .fixed(TEXT, null, "indpred", "indexprs");
    }

    private static SystemRelation.Builder<Relation.Indexed> constraints() {
        return SystemRelation.of("pg_catalog.pg_constraint", Relation::primaryKeys)
                .column("oid", OID, table -> table.index().oid())
                .column("conname", NAME, table -> table.index().name())
                .column("connamespace", OID, table -> schemaOid(table.on().schema()))
                .column("conrelid", OID, table -> table.on().oid())
                .column("conindid", OID, table -> table.index().oid())
                .column("conkey", INT2.array(), Relation.Indexed::keyNumbers)
                .fixed(CHAR, 'p', "contype")
                .fixed(CHAR, ' ', "confupdtype", "confdeltype")
                .fixed(OID, 0, "contypid", "confrelid", "conparentid")
                .fixed(INT2, 0, "coninhcount")
                .fixed(INT2.array(), null, "confkey")
                .fixed(BOOLEAN, true, "convalidated", "conislocal", "connoinherit")
                .fixed(BOOLEAN, false, "condeferrable", "condeferred");
    }

    private static SystemRelation.Builder<String> database() {
        return SystemRelation.of("pg_catalog.pg_database", _ -> List.of(Caller.DATABASE))
                .fixed(OID, FIRST_FREE_OID, "oid")
                .column("datname", NAME, name -> name)
                .fixed(OID, OWNER, "datdba")
                .fixed(INT4, UTF8, "encoding")
                .fixed(CHAR, 'c', "datlocprovider")
                .fixed(TEXT, "C", "datcollate", "datctype")
                .fixed(TEXT, null, "datlocale", "daticulocale", "daticurules")
                .fixed(BOOLEAN, true, "datallowconn")
                .fixed(BOOLEAN, false, "datistemplate")
                .fixed(TEXT.array(), null, "datacl");
    }

    /** Every key is shown as PostgreSQL would index it, since clients know no other kind of unique index. */
    private static SystemRelation.Builder<String> accessMethods() {
        return SystemRelation.of("pg_catalog.pg_am", _ -> List.of("btree"))
                .fixed(OID, BTREE, "oid")
                .column("amname", NAME, name -> name);
    }

    private static SystemRelation.Builder<Map.Entry<String, String>> settings() {
        return SystemRelation.of(
                        "pg_catalog.pg_settings",
                        caller -> Stream.of(Setting.values())
                                .map(setting -> Map.entry(
                                        setting.sqlName(), caller.settings().get(setting)))
                                .toList())
                .column("name", TEXT, Map.Entry::getKey)
                .column("setting", TEXT, Map.Entry::getValue);
    }

    private static SystemRelation.Builder<String> keywords() {
        return SystemRelation.of("pg_catalog.pg_get_keywords", _ -> Identifiers.keywords())
                .column("word", TEXT, word -> word);
    }

    private static SystemRelation.Builder<Relation> tables() {
        return SystemRelation.of("pg_catalog.pg_tables", caller -> Relation.ofKind(Relation.TABLE, caller))
                .column("schemaname", NAME, Relation::schema)
                .column("tablename", NAME, Relation::name)
                .byCaller("tableowner", NAME, (caller, relation) -> RoleCatalog.ownerName(caller, relation.id()));
    }

    private static SystemRelation.Builder<Relation> views() {
        return SystemRelation.of("pg_catalog.pg_matviews", caller -> Relation.ofKind(Relation.VIEW, caller))
                .column("schemaname", NAME, Relation::schema)
                .column("matviewname", NAME, Relation::name)
                .byCaller("matviewowner", NAME, (caller, relation) -> RoleCatalog.ownerName(caller, relation.id()))
                .fixed(BOOLEAN, true, "ispopulated")
                .column("definition", TEXT, Relation::definition);
    }

    private static SystemRelation.Builder<Relation> plainViews() {
        return SystemRelation.of("pg_catalog.pg_views", caller -> Relation.ofKind(Relation.PLAIN_VIEW, caller))
                .column("schemaname", NAME, Relation::schema)
                .column("viewname", NAME, Relation::name)
                .byCaller("viewowner", NAME, (caller, relation) -> RoleCatalog.ownerName(caller, relation.id()))
                .column("definition", TEXT, Relation::definition);
    }

    private static SystemRelation.Builder<?> empty(String declaration) {
        String[] nameAndColumns = declaration.split(": ", 2);
        SystemRelation.Builder<String> table = SystemRelation.of("pg_catalog." + nameAndColumns[0], _ -> List.of());
        for (String column : nameAndColumns[1].split(", ", -1)) {
            String[] nameAndType = column.split(" ", 2);
            SqlType type = SqlType.named(nameAndType[1].replace("[]", ""), List.of());
            table.fixed(column.endsWith("[]") ? type.array() : type, null, nameAndType[0]);
        }
        return table;
    }
}
