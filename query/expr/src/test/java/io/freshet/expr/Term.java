package io.freshet.expr;

import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One expression, both as SQL for PostgreSQL and as the calls that build it here. */
record Term(String sql, Function<Term.Scope, Expr> builder) {
    /** A resolver, and the row of inputs that the expression has asked for so far. */
    record Scope(Resolver resolver, List<Datum> row) {}

    Expr build(Scope scope) {
        return builder.apply(scope);
    }

    static Term unknown(@Nullable String text) {
        return text == null
                ? new Term("NULL", _ -> Exprs.nullOf(SqlType.UNKNOWN))
                : new Term("'" + text.replace("'", "''") + "'", _ -> Exprs.unknown(text));
    }

    static Term literal(@Nullable String text, SqlType type) {
        return unknown(text).cast(type);
    }

    /** The same value, which here is read from a column so that it isn't folded away. */
    Term asColumn() {
        return new Term(sql, scope -> {
            Expr constant = build(scope);
            scope.row().add(Evaluator.compile(constant).value(Bindings.NONE));
            return new Expr.Column(scope.row().size() - 1, constant.type());
        });
    }

    Term cast(SqlType type) {
        String name = type.equals(SqlType.BPCHAR) ? "bpchar" : type.toString();
        return new Term(
                "CAST(" + sql + " AS " + name + ")", s -> s.resolver().cast(build(s), type, CastContext.EXPLICIT));
    }

    static Term call(String name, Term... arguments) {
        return call(name, List.of(arguments));
    }

    static Term call(String name, List<Term> arguments) {
        if (Character.isLetter(name.charAt(0))) {
            boolean isKeyword =
                    List.of("coalesce", "nullif", "greatest", "least").contains(name);
            String callee = isKeyword ? name : '"' + name + '"';
            return of(callee + "(" + list(arguments) + ")", arguments, (r, a) -> r.function(name, a));
        }
        if (arguments.size() == 1) {
            return of("(" + name + " " + list(arguments) + ")", arguments, (r, a) -> r.operator(name, a.getFirst()));
        }
        return of(
                "(" + arguments.getFirst().sql + " " + name + " " + arguments.getLast().sql + ")",
                arguments,
                (r, a) -> r.operator(name, a.getFirst(), a.getLast()));
    }

    static Term of(String sql, List<Term> parts, BiFunction<Resolver, List<Expr>, Expr> combine) {
        return new Term(
                sql,
                s -> combine.apply(
                        s.resolver(), parts.stream().map(part -> part.build(s)).toList()));
    }

    static String list(List<Term> terms) {
        return terms.stream().map(Term::sql).collect(Collectors.joining(", "));
    }
}
