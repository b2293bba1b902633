package io.freshet.sql.ast;

/**
 * A statement with its own text, without the semicolon.
 *
 * @param parameters the highest {@code $n} in it
 */
public record Parsed(Statement statement, String text, int parameters) {}
