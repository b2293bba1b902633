package io.freshet.expr.value;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Collation;
import io.freshet.expr.SqlType;
import io.freshet.expr.locale.Alphabet;
import io.freshet.expr.value.JsonPath.Access;
import io.freshet.expr.value.JsonPath.Arithmetic;
import io.freshet.expr.value.JsonPath.Descendants;
import io.freshet.expr.value.JsonPath.Exists;
import io.freshet.expr.value.JsonPath.Filter;
import io.freshet.expr.value.JsonPath.IsUnknown;
import io.freshet.expr.value.JsonPath.Junction;
import io.freshet.expr.value.JsonPath.LikeRegex;
import io.freshet.expr.value.JsonPath.Literal;
import io.freshet.expr.value.JsonPath.Member;
import io.freshet.expr.value.JsonPath.Method;
import io.freshet.expr.value.JsonPath.Not;
import io.freshet.expr.value.JsonPath.Place;
import io.freshet.expr.value.JsonPath.Predicate;
import io.freshet.expr.value.JsonPath.Relation;
import io.freshet.expr.value.JsonPath.Signed;
import io.freshet.expr.value.JsonPath.Step;
import io.freshet.expr.value.JsonPath.Subscript;
import io.freshet.expr.value.JsonPath.Subscripts;
import io.freshet.expr.value.JsonPath.Term;
import io.freshet.expr.value.JsonPath.Variable;
import io.freshet.expr.value.JsonPath.Wildcard;
import io.freshet.expr.value.JsonPathLexer.Kind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Reads PostgreSQL's SQL/JSON path language. */
final class JsonPathParser {
    /** Paths are read, written and run by recursion, which these keep within any thread's stack. */
    private static final int MAX_NESTING = 200;

    private static final int MAX_PARTS = 500;
    private static final ValueType NUMERIC = ValueType.of(SqlType.NUMERIC);
    private static final Set<String> PLAIN_METHODS = Set.of(
            "type",
            "size",
            "double",
            "ceiling",
            "floor",
            "abs",
            "keyvalue",
            "bigint",
            "boolean",
            "date",
            "integer",
            "number",
            "string");
    private static final Set<String> ROUNDING_METHODS = Set.of("time", "time_tz", "timestamp", "timestamp_tz");

    private final String text;
    private final JsonPathLexer in;
    private int nesting;
    private int parts;
    private int filters;
    private int subscripts;

    JsonPathParser(String text) {
        this.text = text;
        this.in = new JsonPathLexer(text);
    }

    JsonPath path() {
        if (in.kind() == Kind.END) {
            throw Errors.invalidSyntax("jsonpath", text);
        }
        boolean strict = !in.accept("lax") && in.accept("strict");
        Term root = disjunction();
        in.take(Kind.END);
        return new JsonPath(strict, root);
    }

    private Term disjunction() {
        Term left = conjunction();
        while (in.accept("||")) {
            left = new Junction(false, predicate(left), predicate(conjunction()));
        }
        return left;
    }

    private Term conjunction() {
        Term left = relation();
        while (in.accept("&&")) {
            left = new Junction(true, predicate(left), predicate(relation()));
        }
        return left;
    }

    private Term relation() {
        if (in.accept("!")) {
            return new Not(in.sees("exists") ? exists() : predicate(bracketed()));
        }
        if (in.sees("exists")) {
            return exists();
        }
        Term left = sum();
        for (String operator : List.of("==", "!=", "<>", "<", "<=", ">", ">=")) {
            if (in.accept(operator)) {
                return new Relation(operator.replace("<>", "!="), value(left), value(sum()));
            }
        }
        if (in.accept("starts")) {
            in.expect("with");
            return new Relation(
                    "starts with",
                    value(left),
                    in.kind() == Kind.VARIABLE ? new Variable(in.take(Kind.VARIABLE)) : new Literal(string()));
        }
        return in.accept("like_regex") ? likeRegex(value(left)) : left;
    }

    private Predicate exists() {
        in.expect("exists");
        return new Exists(value(bracketed()));
    }

    private Predicate likeRegex(Term subject) {
        String pattern = in.take(Kind.STRING);
        String given = in.accept("flag") ? in.take(Kind.STRING) : "";
        if (!given.matches("[ismxq]*+")) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR, "unrecognized flag in LIKE_REGEX predicate: \"" + given + "\"");
        }
        if (given.contains("x") && !given.contains("q")) {
            throw SqlException.unsupported("the flag \"x\" of like_regex");
        }
        LikeRegex like = new LikeRegex(
                subject,
                pattern,
                List.of("i", "s", "m", "x", "q").stream()
                        .filter(given::contains)
                        .collect(Collectors.joining()));
        like.compile(Alphabet.of(Collation.C));
        return like;
    }

    private Term sum() {
        Term left = product();
        while (in.sees("+") || in.sees("-")) {
            left = new Arithmetic(in.take(Kind.SYMBOL), value(left), value(product()));
        }
        return left;
    }

    private Term product() {
        Term left = signed();
        while (in.sees("*") || in.sees("/") || in.sees("%")) {
            left = new Arithmetic(in.take(Kind.SYMBOL), value(left), value(signed()));
        }
        return left;
    }

    private Term signed() {
        count();
        if (!in.sees("+") && !in.sees("-")) {
            return accessed();
        }
        boolean negative = in.take(Kind.SYMBOL).equals("-");
        Term operand = value(nested(this::signed));
        if (operand instanceof Literal(JsonNode number) && number.isNumber()) {
            return negative
                    ? new Literal(DecimalNode.valueOf(number.decimalValue().negate()))
                    : operand;
        }
        return new Signed(negative, operand);
    }

    private Term accessed() {
        Term term = in.sees("(") ? bracketed() : primary();
        if (term instanceof Predicate tested && in.accept("is")) {
            in.expect("unknown");
            return new IsUnknown(tested);
        }
        while (in.sees(".") || in.sees("[") || in.sees("?")) {
            count();
            term = new Access(term, step());
        }
        return term;
    }

    private Term primary() {
        if (in.accept("$")) {
            return Place.ROOT;
        }
        if (in.accept("@")) {
            return allowed(Place.CURRENT, filters > 0, "@ is not allowed in root expressions");
        }
        if (in.accept("last")) {
            return allowed(Place.LAST, subscripts > 0, "LAST is allowed only in array subscripts");
        }
        return switch (in.kind()) {
            case VARIABLE -> new Variable(in.take(Kind.VARIABLE));
            case STRING -> new Literal(string());
            case INTEGER, DECIMAL -> new Literal(number(in.kind()));
            default ->
                new Literal(
                        switch (in.take(Kind.WORD)) {
                            case "true" -> BooleanNode.TRUE;
                            case "false" -> BooleanNode.FALSE;
                            case "null" -> NullNode.instance;
                            default -> throw in.unexpected();
                        });
        };
    }

    private Step step() {
        if (in.accept("?")) {
            filters++;
            Step filter = new Filter(predicate(bracketed()));
            filters--;
            return filter;
        }
        if (in.accept("[")) {
            Step step = in.accept("*") ? Wildcard.ELEMENTS : nested(this::subscripts);
            in.expect("]");
            return step;
        }
        in.expect(".");
        if (in.accept("*")) {
            return Wildcard.MEMBERS;
        }
        if (in.accept("**")) {
            return descendants();
        }
        if (in.kind() == Kind.STRING) {
            return new Member(in.take(Kind.STRING));
        }
        String name = in.take(Kind.WORD);
        return in.accept("(") ? method(Ascii.lower(name)) : new Member(name);
    }

    private Step subscripts() {
        List<Subscript> list = new ArrayList<>();
        subscripts++;
        do {
            list.add(new Subscript(value(sum()), in.accept("to") ? value(sum()) : null));
        } while (in.accept(","));
        subscripts--;
        return new Subscripts(List.copyOf(list));
    }

    private Step descendants() {
        if (!in.accept("{")) {
            return new Descendants(0, JsonPath.LAST_LEVEL);
        }
        int first = level();
        int last = in.accept("to") ? level() : first;
        in.expect("}");
        return new Descendants(first, last);
    }

    private int level() {
        return in.accept("last")
                ? JsonPath.LAST_LEVEL
                : (int) ValueType.of(SqlType.INT4).parse(in.take(Kind.INTEGER)).word();
    }

    private Step method(String name) {
        List<JsonNode> arguments = new ArrayList<>();
        if (name.equals("decimal")) {
            for (boolean more = !in.sees(")"); more; more = arguments.size() < 2 && in.accept(",")) {
                boolean negative = !in.accept("+") && in.accept("-");
                BigDecimal size = number(Kind.INTEGER).decimalValue();
                arguments.add(DecimalNode.valueOf(negative ? size.negate() : size));
            }
        } else if (name.equals("datetime") || ROUNDING_METHODS.contains(name)) {
            if (!in.sees(")")) {
                arguments.add(name.equals("datetime") ? string() : number(Kind.INTEGER));
            }
        } else if (!PLAIN_METHODS.contains(name)) {
            throw in.unexpected();
        }
        in.expect(")");
        return new Method(name, List.copyOf(arguments));
    }

    private Term bracketed() {
        in.expect("(");
        Term inside = nested(this::disjunction);
        in.expect(")");
        return inside;
    }

    private <T> T nested(Supplier<T> part) {
        if (++nesting > MAX_NESTING) {
            throw Errors.limitExceeded("a JSON path is nested more than " + MAX_NESTING + " deep");
        }
        T parsed = part.get();
        nesting--;
        return parsed;
    }

    private void count() {
        if (++parts > MAX_PARTS) {
            throw Errors.limitExceeded("a JSON path has more than " + MAX_PARTS + " operands and steps");
        }
    }

    private JsonNode string() {
        return TextNode.valueOf(in.take(Kind.STRING));
    }

    private JsonNode number(Kind kind) {
        return DecimalNode.valueOf(Numerics.decimal(NUMERIC.parse(in.take(kind))));
    }

    private static Term allowed(Place place, boolean here, String otherwise) {
        if (!here) {
            throw new SqlException(SqlState.SYNTAX_ERROR, otherwise);
        }
        return place;
    }

    private Predicate predicate(Term term) {
        if (term instanceof Predicate predicate) {
            return predicate;
        }
        throw in.unexpected();
    }

    private Term value(Term term) {
        if (term instanceof Predicate) {
            throw in.unexpected();
        }
        return term;
    }
}
