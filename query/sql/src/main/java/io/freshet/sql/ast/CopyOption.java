package io.freshet.sql.ast;

import java.util.List;

/**
 * An option of COPY, under its name in the parenthesised syntax even if the older syntax was used.
 *
 * @param values none for a bare option such as HEADER, several for a list of columns, and {@code *} for all columns
 */
public record CopyOption(String name, List<String> values) {}
