package io.freshet.sql.ast;

import java.util.List;

/**
 * All that CREATE FUNCTION says between the name and the body.
 *
 * @param results one without a name, unless it returns a table
 * @param text the same as SQL
 */
public record FunctionHeader(
        List<Statement.Column> parameters,
        List<Statement.Column> results,
        boolean returnsSet,
        boolean strict,
        boolean isVolatile,
        String text) {}
