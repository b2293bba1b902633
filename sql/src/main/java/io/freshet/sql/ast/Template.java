package io.freshet.sql.ast;

import io.freshet.expr.SqlType;
import java.util.List;

/**
 * A statement with parameters in place of its literals. The text and the types together identify its binding.
 *
 * @param types the parameters' types, to declare when binding
 * @param values each parameter's value, in the text form of the type that binding gives it
 */
public record Template(String text, List<SqlType> types, List<String> values) {}
