package io.freshet.expr.value;

import com.fasterxml.jackson.databind.JsonNode;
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
import java.util.List;

/**
 * Writes a JSON path as PostgreSQL does. The text is also the stored form, so an operator that a step follows always has its
 * brackets, which PostgreSQL leaves out in places, changing the meaning.
 */
final class JsonPathText {
    private static final int TIGHTEST = 6;

    private final StringBuilder out = new StringBuilder();

    private JsonPathText() {}

    static String of(JsonPath path) {
        JsonPathText text = new JsonPathText();
        text.add(path.strict() ? "strict " : "").write(path.root(), true);
        return text.out.toString();
    }

    private static int binding(Term term) {
        return switch (term) {
            case Junction junction -> junction.all() ? 1 : 0;
            case Relation _ -> 2;
            case Arithmetic arithmetic -> "+-".contains(arithmetic.operator()) ? 3 : 4;
            case Signed _ -> 5;
            default -> TIGHTEST;
        };
    }

    private JsonPathText write(Term term, boolean bracketsIfOperator) {
        boolean brackets = bracketsIfOperator && (binding(term) < TIGHTEST || term instanceof LikeRegex);
        add(brackets ? "(" : "");
        switch (term) {
            case Literal(JsonNode value) -> add(value);
            case Variable(String name) -> add("$").quote(name);
            case Place place -> add(place == Place.ROOT ? "$" : place == Place.CURRENT ? "@" : "last");
            case Access(Term base, Step step) -> access(base, step);
            case Signed(boolean negative, Term operand) ->
                add(negative ? "-" : "+").operand(operand, term);
            case Arithmetic(String operator, Term left, Term right) -> infix(term, left, operator, right);
            case Relation(String operator, Term left, Term right) -> infix(term, left, operator, right);
            case Junction(boolean all, Term left, Term right) -> infix(term, left, all ? "&&" : "||", right);
            case Not(Term operand) -> add("!(").write(operand, false).add(")");
            case IsUnknown(Term operand) -> add("(").write(operand, false).add(") is unknown");
            case Exists(Term operand) -> add("exists (").write(operand, false).add(")");
            case LikeRegex(Term subject, String pattern, String flags) ->
                operand(subject, term)
                        .add(" like_regex ")
                        .quote(pattern)
                        .add(flags.isEmpty() ? "" : " flag \"" + flags + "\"");
        }
        return add(brackets ? ")" : "");
    }

    private void infix(Term whole, Term left, String operator, Term right) {
        operand(left, whole).add(" " + operator + " ").operand(right, whole);
    }

    private JsonPathText operand(Term operand, Term whole) {
        return write(operand, binding(operand) <= binding(whole));
    }

    private void access(Term base, Step step) {
        boolean brackets = binding(base) < TIGHTEST
                || base instanceof Predicate
                || (base instanceof Literal(JsonNode value) && value.isNumber());
        add(brackets ? "(" : "").write(base, false).add(brackets ? ")" : "");
        switch (step) {
            case Member(String key) -> add(".").quote(key);
            case Wildcard wildcard -> add(wildcard == Wildcard.MEMBERS ? ".*" : "[*]");
            case Filter(Term condition) -> add("?(").write(condition, false).add(")");
            case Descendants(int first, int last) ->
                add(
                        first == 0 && last == JsonPath.LAST_LEVEL
                                ? ".**"
                                : ".**{" + level(first) + (first == last ? "" : " to " + level(last)) + "}");
            case Subscripts(List<Subscript> subscripts) -> {
                for (int i = 0; i < subscripts.size(); i++) {
                    add(i == 0 ? "[" : ",").write(subscripts.get(i).from(), false);
                    Term to = subscripts.get(i).to();
                    if (to != null) {
                        add(" to ").write(to, false);
                    }
                }
                add("]");
            }
            case Method(String name, List<JsonNode> arguments) -> {
                add("." + name + "(");
                for (int i = 0; i < arguments.size(); i++) {
                    add(i == 0 ? "" : ",").add(arguments.get(i));
                }
                add(")");
            }
        }
    }

    private static String level(int level) {
        return level == JsonPath.LAST_LEVEL ? "last" : Integer.toString(level);
    }

    private JsonPathText quote(String text) {
        JsonText.appendString(text, out);
        return this;
    }

    private void add(JsonNode value) {
        Errors.checkGrowth(out.length(), add(Jsonb.toDatum(value).text()).out.length());
    }

    private JsonPathText add(String text) {
        out.append(text);
        return this;
    }
}
