package io.freshet.expr.value;

import com.fasterxml.jackson.databind.JsonNode;
import io.freshet.expr.locale.Alphabet;
import io.freshet.expr.regex.Regex;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed {@code jsonpath}. */
public record JsonPath(boolean strict, Term root) {
    /** Stands for {@code last} among the levels of {@code .**}. */
    public static final int LAST_LEVEL = -1;

    public static JsonPath parse(String text) {
        return new JsonPathParser(text).path();
    }

    /** Gives a sequence of items. */
    public sealed interface Term {}

    public record Literal(JsonNode value) implements Term {}

    public record Variable(String name) implements Term {}

    public enum Place implements Term {
        ROOT,
        CURRENT,
        LAST
    }

    /** A step from each of the base's items. */
    public record Access(Term base, Step step) implements Term {}

    public record Signed(boolean negative, Term operand) implements Term {}

    public record Arithmetic(String operator, Term left, Term right) implements Term {}

    /** Is true, false or unknown. */
    public sealed interface Predicate extends Term {}

    /** A comparison, or {@code starts with}. */
    public record Relation(String operator, Term left, Term right) implements Predicate {}

    /** Each flag is there at most once, in the order {@code ismxq}. */
    public record LikeRegex(Term subject, String pattern, String flags) implements Predicate {
        public Regex compile(Alphabet alphabet) {
            String lines = flags.contains("s") ? (flags.contains("m") ? "w" : "s") : (flags.contains("m") ? "n" : "p");
            return new Regex(new Regex.Source(pattern, flags.replaceAll("[smx]", "") + lines, alphabet));
        }
    }

    public record Junction(boolean all, Predicate left, Predicate right) implements Predicate {}

    public record Not(Predicate operand) implements Predicate {}

    public record IsUnknown(Predicate operand) implements Predicate {}

    public record Exists(Term operand) implements Predicate {}

    public sealed interface Step {}

    public record Member(String key) implements Step {}

    public enum Wildcard implements Step {
        MEMBERS,
        ELEMENTS
    }

    public record Subscript(Term from, @Nullable Term to) {}

    public record Subscripts(List<Subscript> subscripts) implements Step {}

    public record Descendants(int firstLevel, int lastLevel) implements Step {}

    public record Filter(Predicate condition) implements Step {}

    /** Its name is in lower case. */
    public record Method(String name, List<JsonNode> arguments) implements Step {}
}
