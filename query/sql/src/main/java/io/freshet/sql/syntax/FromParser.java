package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.From.Side;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The items of a FROM clause and their joins. */
final class FromParser {
    private final Tokens in;
    private final ExpressionParser expressions;
    private final QueryParser queries;

    FromParser(Tokens in, ExpressionParser expressions, QueryParser queries) {
        this.in = in;
        this.expressions = expressions;
        this.queries = queries;
    }

    /** The items after this keyword, or none if it doesn't come next. */
    List<From> listAfter(String keyword) {
        return in.accept(keyword) ? in.commaList(this::joins) : List.of();
    }

    /** The table that a write changes. */
    From.Relation target() {
        in.accept("only");
        Name name = in.qualifiedName();
        boolean aliased = in.accept("as") || (in.peek().isName() && !in.sees("set"));
        return new From.Relation(name, aliased ? new From.Alias(in.name(), List.of()) : null, From.Heirs.ALL);
    }

    private From joins() {
        int outer = in.enter(1);
        From left = primary();
        while (seesJoin()) {
            in.enter(1);
            left = join(left);
        }
        in.leave(outer);
        return left;
    }

    private boolean seesJoin() {
        return switch (in.peek().syntax()) {
            case "join", "inner", "left", "right", "full", "cross", "natural" -> true;
            default -> false;
        };
    }

    private From join(From left) {
        if (in.accept("cross", "join")) {
            return new From.Joined(Side.NEITHER, left, primary(), new From.Using(List.of()), null);
        }
        From.Natural natural = in.sees("natural") ? in.placed(in.next(), new From.Natural()) : null;
        Side keeps = keptSide();
        in.expect("join");
        if (natural != null) {
            return new From.Joined(keeps, left, primary(), natural, null);
        }
        // A join that still lacks its condition takes the joins that follow into its right side.
        From right = joins();
        if (in.accept("using")) {
            From.Using using = new From.Using(in.parenthesizedList(in::name));
            if (in.sees("as")) {
                throw SqlException.unsupported("an alias for USING");
            }
            return new From.Joined(keeps, left, right, using, null);
        }
        in.expect("on");
        return new From.Joined(keeps, left, right, new From.On(expressions.expression()), null);
    }

    private Side keptSide() {
        Side side = switch (in.peek().syntax()) {
            case "left" -> Side.LEFT;
            case "right" -> Side.RIGHT;
            case "full" -> Side.BOTH;
            default -> Side.NEITHER;
        };
        if (side == Side.NEITHER) {
            in.accept("inner");
        } else {
            in.next();
            in.accept("outer");
        }
        return side;
    }

    private From primary() {
        return in.placed(in.peek(), item());
    }

    private From item() {
        boolean lateral = in.accept("lateral");
        if (in.seesParenthesizedQuery()) {
            return new From.Derived(queries.parenthesized(), lateral, alias());
        }
        if (!lateral && in.accept("(")) {
            if (!(joins() instanceof From.Joined join)) {
                throw in.syntaxError();
            }
            in.expect(")");
            From.Alias alias = alias();
            return alias == null
                    ? join
                    : new From.Joined(join.keeps(), join.left(), join.right(), join.condition(), alias);
        }
        in.refuse("rows", "from");
        if (seesKeywordFunction()) {
            Expression value = expressions.tighterThan(Precedence.CAST);
            From.Alias alias = alias();
            return new From.Derived(QueryParser.selectValue(value, alias == null ? null : alias.name()), true, alias);
        }
        boolean only = in.accept("only");
        Name name = only && in.sees("(") ? in.parenthesized(in::qualifiedName) : in.qualifiedName();
        if (lateral || in.sees("(")) {
            CallParser.refuseSpecialSyntax(name);
            List<Expression> arguments = in.parenthesized(() -> in.sees(")") ? List.of() : expressions.list());
            return function(name, arguments, in.accept("with", "ordinality"));
        }
        // The tables that inherit from it, which are read anyway.
        in.accept("*");
        if (!only) {
            in.accept("*");
        }
        From relation = new From.Relation(name, alias(), only ? From.Heirs.NONE : From.Heirs.ALL);
        in.refuse("tablesample");
        return relation;
    }

    /** These give one value, and can't be read as a name with a list of arguments. */
    private boolean seesKeywordFunction() {
        String word = in.peek().syntax();
        return word.matches("current_(date|timestamp|user|role|catalog|schema)|local(time|timestamp)|session_user|user")
                || (in.peek(1).is("(") && word.matches("cast|extract|left|overlay|position|right|substring|trim"));
    }

    /** The alias of a function may give its columns' types. */
    private From function(Name name, List<Expression> arguments, boolean withOrdinality) {
        int open = (in.sees("as") ? 1 : 0) + (in.sees("as", "(") ? 0 : 1);
        if (!(in.peek(open).is("(")
                && in.peek(open + 1).isName()
                && in.peek(open + 2).isLabel()
                && (in.sees("as") || in.peek().isName()))) {
            return new From.TableFunction(name, arguments, withOrdinality, alias(), List.of());
        }
        in.accept("as");
        String alias = in.sees("(") ? name.name() : in.name();
        List<String> columns = new ArrayList<>();
        List<TypeName> types = in.parenthesizedList(() -> {
            columns.add(in.name());
            TypeName type = new TypeParser(in).type();
            in.refuse("collate");
            return type;
        });
        return new From.TableFunction(name, arguments, withOrdinality, new From.Alias(alias, columns), types);
    }

    private From.@Nullable Alias alias() {
        Token first = in.peek();
        return in.accept("as") || in.peek().isName()
                ? in.placed(first, new From.Alias(in.name(), in.optionalNames()))
                : null;
    }
}
