package io.freshet.expr.function;

import io.freshet.expr.Expr;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One overload's parameters and result.
 *
 * @param variadic whether the last parameter takes one argument or more
 */
public record Signature(List<TypePattern> parameters, boolean variadic, TypePattern result) {
    /** Reads the form {@code (text, any...) text}. */
    public static Signature parse(String text) {
        int close = text.indexOf(')');
        List<TypePattern> parameters = new ArrayList<>();
        for (String name : text.substring(1, close).replace("...", "").split(",", -1)) {
            if (!name.isEmpty()) {
                parameters.add(TypePattern.parse(name.strip()));
            }
        }
        return new Signature(
                List.copyOf(parameters), text.contains("..."), TypePattern.parse(text.substring(close + 2)));
    }

    public boolean takes(int arguments) {
        return variadic ? arguments >= parameters.size() : arguments == parameters.size();
    }

    /** The parameter that takes the argument at this index. */
    public TypePattern parameter(int index) {
        return parameters.get(Math.min(index, parameters.size() - 1));
    }

    boolean accepts(List<Expr> arguments) {
        return takes(arguments.size())
                && IntStream.range(0, arguments.size())
                        .allMatch(i -> parameter(i).accepts(arguments.get(i).type()));
    }
}
