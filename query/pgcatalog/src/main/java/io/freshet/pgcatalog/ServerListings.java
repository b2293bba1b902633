package io.freshet.pgcatalog;

import io.freshet.catalog.CatalogObject;

/** What {@code pg_catalog} shows of the one database, and of where PostgreSQL would store it. */
final class ServerListings {
    static final int UTF8 = 6;
    private static final int DEFAULT_TABLESPACE = 1663;

    private ServerListings() {}

    static void define() {
        Listings.define(
                "pg_database",
                (image, sheet) -> sheet.row()
                        .set("oid", Oids.DATABASE)
                        .set("datname", CatalogObject.DATABASE.name())
                        .set("datdba", Oids.FIRST_USER)
                        .set("encoding", UTF8)
                        .set("datlocprovider", 'c')
                        .setEach("C", "datcollate", "datctype")
                        .set("datallowconn", true)
                        .set("datconnlimit", -1)
                        .set("dattablespace", DEFAULT_TABLESPACE)
                        .set("datacl", Grants.ofDatabase(image)));
        Listings.defineBuiltIn(
                "pg_stat_database pg_stat_database_conflicts",
                sheet -> sheet.row().set("datid", Oids.DATABASE).set("datname", CatalogObject.DATABASE.name()));
        Listings.defineBuiltIn(
                "pg_tablespace",
                sheet -> Facts.of("pg_tablespace")
                        .forEach(each -> sheet.row().set(each).set("spcowner", Oids.FIRST_USER)));
        Listings.defineBuiltIn(
                "pg_am", sheet -> Facts.of("pg_am").forEach(each -> sheet.row().set(each)));
    }
}
