package io.freshet.sql.ast;

/** One item of an ORDER BY. */
public record OrderItem(Expression value, boolean descending, boolean nullsFirst) {}
