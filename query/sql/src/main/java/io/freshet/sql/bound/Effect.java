package io.freshet.sql.bound;

/** What a statement's answer depends on, or what it does, besides reading rows. Its plain views and functions count, at any depth. */
public enum Effect {
    /** {@code now()}, {@code statement_timestamp()} and their like, or a literal such as {@code 'today'} that no definition has fixed. */
    READS_CLOCK,
    /** The role, a setting, or anything else that only the session knows. */
    READS_SESSION,
    /** A system relation, or a function such as {@code pg_has_role}, or a cast to {@code regclass}. */
    READS_CATALOG,
    /** It takes a lock, changes a setting, sleeps or signals. */
    ACTS
}
