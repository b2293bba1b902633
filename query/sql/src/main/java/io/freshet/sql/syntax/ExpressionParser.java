package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Expression.Call;
import io.freshet.sql.ast.Expression.Not;
import io.freshet.sql.ast.Expression.Numeral;
import io.freshet.sql.ast.Expression.Operator;
import io.freshet.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Operators, by precedence climbing. Their operands come from {@link OperandParser}. */
final class ExpressionParser {
    private final Tokens in;
    private final QueryParser queries;
    private final TypeParser types;
    private final OperandParser operands;

    ExpressionParser(Tokens in, QueryParser queries) {
        this.in = in;
        this.queries = queries;
        this.types = new TypeParser(in);
        this.operands = new OperandParser(in, this, queries, types);
    }

    Expression expression() {
        return tighterThan(Precedence.NONE);
    }

    List<Expression> list() {
        return in.commaList(this::expression);
    }

    /** The expression after this keyword, or null if the keyword doesn't come next. */
    @Nullable
    Expression after(String keyword) {
        return in.accept(keyword) ? expression() : null;
    }

    /** An expression that ends at the first operator that binds no more tightly than {@code bound}. */
    Expression tighterThan(Precedence bound) {
        int outer = in.enter(1);
        Token first = in.peek();
        Expression left = in.placed(first, prefixed());
        for (Precedence next = upcoming(); next.compareTo(bound) > 0; next = upcoming()) {
            left = in.placed(first, extend(left, next));
            in.enter(1);
        }
        in.leave(outer);
        return left;
    }

    private Precedence upcoming() {
        return Precedence.of(in.peek(), in.peek(1));
    }

    private Expression prefixed() {
        if (in.accept("not")) {
            return new Not(tighterThan(Precedence.NOT), false);
        }
        Precedence precedence = upcoming();
        if (precedence != Precedence.ADDITION && precedence != Precedence.OTHER) {
            return operands.operand();
        }
        String symbol = symbol();
        Expression operand = tighterThan(precedence == Precedence.ADDITION ? Precedence.SIGN : precedence);
        if (symbol.equals("-") && operand instanceof Numeral(String digits)) {
            // The sign is part of the literal, which makes -2147483648 an integer.
            return new Numeral(digits.startsWith("-") ? digits.substring(1) : "-" + digits);
        }
        return new Operator(symbol, List.of(operand));
    }

    private Expression extend(Expression left, Precedence precedence) {
        return switch (precedence) {
            case OR -> new Expression.Or(terms(left, "or", precedence));
            case AND -> new Expression.And(terms(left, "and", precedence));
            case IS -> test(left);
            case MEMBERSHIP -> in.accept("not") ? negatedMembership(left) : membership(left, "");
            case AT_TIME_ZONE -> {
                boolean local = in.accept("at", "local");
                if (!local) {
                    in.expect("at", "time", "zone");
                }
                yield Call.of("timezone", local ? List.of(left) : List.of(tighterThan(precedence), left));
            }
            case COLLATE -> new Expression.Collate(left, types.collation());
            case CAST -> in.accept("::") ? new Expression.Cast(left, types.type()) : subscript(left);
            default -> binary(left, precedence);
        };
    }

    private List<Expression> terms(Expression first, String keyword, Precedence precedence) {
        List<Expression> terms = new ArrayList<>(List.of(first));
        while (in.accept(keyword)) {
            terms.add(tighterThan(precedence));
        }
        return terms;
    }

    private Expression binary(Expression left, Precedence precedence) {
        String symbol = symbol();
        if (seesQuantifier()) {
            return quantified(left, symbol);
        }
        Expression right = precedence == Precedence.COMPARISON ? lastOperand(precedence) : tighterThan(precedence);
        return new Operator(symbol, List.of(left, right));
    }

    /** The right operand of an operator that doesn't associate, as {@code a < b < c} shows. */
    private Expression lastOperand(Precedence precedence) {
        Expression operand = tighterThan(precedence);
        if (upcoming() == precedence) {
            throw in.syntaxError();
        }
        return operand;
    }

    private String symbol() {
        if (in.sees("=>")) {
            throw SqlException.unsupported("a named argument");
        }
        if (!in.accept("operator", "(")) {
            return in.expect(Kind.OPERATOR);
        }
        in.accept("pg_catalog", ".");
        String symbol = in.expect(Kind.OPERATOR);
        in.expect(")");
        return symbol;
    }

    private boolean seesQuantifier() {
        return in.sees("any") || in.sees("some") || in.sees("all");
    }

    private Expression quantified(Expression left, String symbol) {
        boolean all = in.next().is("all");
        if (in.seesParenthesizedQuery()) {
            return new Expression.QuantifiedQuery(left, symbol, all, queries.parenthesized());
        }
        return new Expression.QuantifiedArray(left, symbol, all, in.parenthesized(this::expression));
    }

    private Expression test(Expression operand) {
        if (!in.accept("is")) {
            return new Expression.IsNull(operand, in.next().is("notnull"));
        }
        boolean negated = in.accept("not");
        if (in.accept("null")) {
            return new Expression.IsNull(operand, negated);
        }
        Expression test;
        if (in.accept("distinct", "from")) {
            test = new Expression.IsDistinct(operand, lastOperand(Precedence.IS));
        } else if (in.accept("unknown")) {
            test = new Expression.IsTruth(operand, null);
        } else if (in.sees("true") || in.sees("false")) {
            test = new Expression.IsTruth(operand, in.next().is("true"));
        } else if (in.sees("normalized") || in.peek(1).is("normalized")) {
            String form = in.sees("normalized") ? "NFC" : CallParser.normalForm(in);
            in.expect("normalized");
            test = Call.of("is_normalized", List.of(operand, new Expression.Text(form)));
        } else if (in.sees("json") || in.sees("document")) {
            throw SqlException.unsupported("IS " + in.label().toUpperCase(Locale.ROOT));
        } else {
            throw in.syntaxError();
        }
        return negated ? new Not(test, true) : test;
    }

    private Expression negatedMembership(Expression left) {
        return in.sees("between") || in.sees("in") ? new Not(membership(left, ""), true) : membership(left, "!");
    }

    private Expression membership(Expression left, String negation) {
        return switch (in.next().text()) {
            case "between" -> between(left);
            case "in" ->
                in.seesParenthesizedQuery()
                        ? new Expression.QuantifiedQuery(left, "=", false, queries.parenthesized())
                        : new Expression.InList(left, in.parenthesized(this::list));
            case "like" -> match(left, negation + "~~", "like_escape");
            case "ilike" -> match(left, negation + "~~*", "like_escape");
            default -> {
                in.expect("to");
                yield match(left, negation + "~", "similar_to_escape");
            }
        };
    }

    private Expression between(Expression operand) {
        boolean symmetric = in.accept("symmetric");
        in.accept("asymmetric");
        Token first = in.peek();
        boolean needsParentheses = hasBareSuffix();
        Expression low = tighterThan(Precedence.NOT);
        int end = in.peek().start();
        if (needsParentheses) {
            in.refuseUnlessStored(
                    new SqlException(
                            SqlState.SYNTAX_ERROR,
                            "syntax error: COLLATE or AT TIME ZONE needs parentheses between BETWEEN and AND"),
                    edits -> {
                        edits.insert(first.start(), "(");
                        edits.insert(end, ") ");
                    });
        }
        in.expect("and");
        return new Expression.Between(operand, low, lastOperand(Precedence.MEMBERSHIP), symmetric);
    }

    /** Whether the lower bound that comes next has COLLATE or AT TIME ZONE outside any brackets or CASE. */
    private boolean hasBareSuffix() {
        for (int ahead = 0, depth = 0; depth >= 0 && in.peek(ahead).kind() != Token.Kind.END; ahead++) {
            Token token = in.peek(ahead);
            Precedence operator = Precedence.of(token, in.peek(ahead + 1));
            if (depth == 0
                    && (operator == Precedence.AND
                            || operator == Precedence.COLLATE
                            || operator == Precedence.AT_TIME_ZONE)) {
                return operator != Precedence.AND;
            }
            switch (token.syntax()) {
                case "(", "[", "case" -> depth++;
                case ")", "]", "end" -> depth--;
                // Any word may be a name there.
                case "." -> ahead++;
                default -> {}
            }
        }
        return false;
    }

    private Expression match(Expression left, String symbol, String escapeFunction) {
        boolean similar = !symbol.contains("~~");
        if (!similar && seesQuantifier()) {
            return quantified(left, symbol);
        }
        Expression pattern = lastOperand(Precedence.MEMBERSHIP);
        if (in.accept("escape")) {
            pattern = Call.of(escapeFunction, List.of(pattern, lastOperand(Precedence.MEMBERSHIP)));
        } else if (similar) {
            pattern = Call.of(escapeFunction, List.of(pattern));
        }
        return new Operator(symbol, List.of(left, pattern));
    }

    private Expression subscript(Expression array) {
        List<Expression> indexes = new ArrayList<>();
        while (in.accept("[")) {
            Expression index = in.sees(":") ? new Numeral("0") : expression();
            if (in.accept(":")) {
                return slice(array, index, indexes.isEmpty());
            }
            in.expect("]");
            indexes.add(index);
            in.enter(indexes.size() > 1 ? 1 : 0);
        }
        return new Expression.Subscript(array, indexes);
    }

    private Expression slice(Expression array, Expression first, boolean firstDimension) {
        Expression last = in.sees("]") ? new Numeral(String.valueOf(Integer.MAX_VALUE)) : expression();
        in.expect("]");
        if (!firstDimension || in.sees("[")) {
            throw SqlException.unsupported("a slice of more than one dimension");
        }
        return new Expression.Slice(array, first, last);
    }
}
