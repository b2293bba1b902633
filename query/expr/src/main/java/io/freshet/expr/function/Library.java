package io.freshet.expr.function;

import io.freshet.core.Check;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/**
 * Collects the built-in functions. A declaration reads {@code ceil ceiling(numeric) numeric}: the names, the
 * parameters, and the result. What a released overload computes never changes, since stored plans and earlier
 * builds call it. A new or corrected one has the cluster version in its name: {@code reverse@6(text) text}.
 */
final class Library {
    final Map<String, Map<Signature, Body>> overloads = new HashMap<>();

    void define(String declaration, Body body) {
        int open = declaration.indexOf('(');
        Signature signature = Signature.parse(declaration.substring(open));
        for (String name : declaration.substring(0, open).split(" ", -1)) {
            Body earlier =
                    overloads.computeIfAbsent(name, _ -> new LinkedHashMap<>()).put(signature, body);
            Check.that(earlier == null, "%s is declared twice", declaration);
        }
    }

    /** A function that gives NULL if any argument is NULL. */
    void strict(String declaration, Body.RowFunction function) {
        define(declaration, Body.of(function));
    }

    /** Several overloads with one body: {@code template}, with each variant in place of its {@code #}. */
    void strict(String template, List<String> variants, Body.RowFunction function) {
        variants.forEach(variant -> strict(template.replace("#", variant), function));
    }

    /** A function that is also called with NULLs. */
    void takingNulls(String declaration, Body.RowFunction function) {
        define(declaration, new Body(function, false, null));
    }

    void word(String declaration, LongUnaryOperator function) {
        define(declaration, Body.ofWord(function));
    }

    void words(String declaration, LongBinaryOperator function) {
        define(declaration, Body.ofWords(function));
    }
}
