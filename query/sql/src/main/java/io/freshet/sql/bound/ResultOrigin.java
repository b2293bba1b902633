package io.freshet.sql.bound;

/** The column that a result shows as it is, by its relation's OID and its number there. Drivers look it up in the catalogs. */
public record ResultOrigin(long relation, int number) {
    public static final ResultOrigin NONE = new ResultOrigin(0, 0);
}
