package io.freshet.expr.regex;

import com.ibm.icu.text.UnicodeSet;
import io.freshet.core.SqlException;
import io.freshet.expr.locale.Alphabet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the parts of a pattern that match one character: brackets, escapes and plain characters. */
final class CharacterParser {
    static final String BAD_ESCAPE = "invalid escape \\ sequence";
    private static final String BAD_RANGE = "invalid character range";
    private static final String UNCLOSED = "brackets [] not balanced";

    /** No character after this has another case. */
    private static final int LAST_CASED = 0x1FFFF;

    private final PatternText in;
    private final Alphabet alphabet;
    private final Map<UnicodeSet, Term> known = new HashMap<>();

    CharacterParser(PatternText in, Alphabet alphabet) {
        this.in = in;
        this.alphabet = alphabet;
    }

    Term plain(int c) {
        return term(range(c, c));
    }

    Term any() {
        return term(allBut(new UnicodeSet()));
    }

    /** After a backslash. */
    Term escape() {
        UnicodeSet shorthand = shorthand();
        return shorthand != null ? term(shorthand) : plain(escaped());
    }

    /** After the opening bracket. */
    Term bracket() {
        boolean negated = in.accept("^");
        UnicodeSet set = new UnicodeSet();
        for (boolean first = true; first || !in.accept("]"); first = false) {
            PatternText.require(first || !seesRange(), BAD_RANGE);
            set.addAll(item());
        }
        return term(negated ? allBut(set) : set);
    }

    private UnicodeSet item() {
        int start = in.at;
        UnicodeSet shorthand = in.accept("\\") ? shorthand() : null;
        if (shorthand != null) {
            return shorthand;
        }
        in.at = start;
        if (in.accept("[:")) {
            String name = until(":]");
            return alphabet.members(in.ignoresCase && name.matches("upper|lower") ? "alpha" : name);
        } else if (in.accept("[=")) {
            int c = element(until("=]"));
            return range(c, c);
        }
        int low = character();
        if (!seesRange()) {
            return range(low, low);
        }
        in.take();
        PatternText.require(!in.sees("[:") && !in.sees("[="), BAD_RANGE);
        int high = character();
        PatternText.require(low <= high, BAD_RANGE);
        return range(low, high);
    }

    private boolean seesRange() {
        return in.sees("-") && !in.sees("-]");
    }

    private int character() {
        PatternText.require(!in.atEnd(), UNCLOSED);
        return in.accept("[.") ? element(until(".]")) : in.accept("\\") ? escaped() : in.take();
    }

    private String until(String mark) {
        String inside = in.takeUntil(mark);
        if (inside == null) {
            throw Term.invalid(UNCLOSED);
        }
        return inside;
    }

    private static int element(String name) {
        PatternText.require(!name.isEmpty(), "invalid collating element");
        if (name.codePointCount(0, name.length()) > 1) {
            throw SqlException.unsupported("a named collating element in a regular expression");
        }
        return name.codePointAt(0);
    }

    private @Nullable UnicodeSet shorthand() {
        int index = "dswDSW".indexOf(in.peek());
        if (index < 0) {
            return null;
        }
        in.take();
        UnicodeSet set = new UnicodeSet(
                alphabet.members(List.of("digit", "space", "word").get(index % 3)));
        return index < 3 ? set : set.complement();
    }

    private int escaped() {
        int c = in.seesDigit(10)
                ? octal()
                : switch (in.peek()) {
                    case 'c' -> in.accept("c") && in.atEnd() ? -1 : in.take() & 037;
                    case 'u', 'U' -> in.take() == 'u' ? in.number(16, 4, 4) : in.number(16, 8, 8);
                    case 'x' -> in.accept("x") ? in.number(16, 1, 255) : -1;
                    default -> {
                        int named = "abBefnrtv".indexOf(in.peek());
                        int given = in.take();
                        yield named >= 0
                                ? "\007\b\\\033\f\n\r\t\013".charAt(named)
                                : given < 128 && Character.isLetter(given) ? -1 : given;
                    }
                };
        PatternText.require(c >= 0 && c < Integer.MAX_VALUE, BAD_ESCAPE);
        return c;
    }

    /** A lone digit but 0 is a back reference, which can't stand here. */
    private int octal() {
        int start = in.at;
        int c = in.number(8, 1, 3);
        if (c > 0xff) {
            in.at--;
            return c >> 3;
        }
        return c > 0 && in.at == start + 1 && !in.seesDigit(10) ? -1 : c;
    }

    private UnicodeSet range(int low, int high) {
        UnicodeSet set = low > UnicodeSet.MAX_VALUE
                ? new UnicodeSet()
                : new UnicodeSet(low, Math.min(high, UnicodeSet.MAX_VALUE));
        for (int c = low; in.ignoresCase && c <= Math.min(high, alphabet.isAscii() ? 'z' : LAST_CASED); c++) {
            set.add(alphabet.lower(c)).add(alphabet.upper(c));
        }
        return set;
    }

    private UnicodeSet allBut(UnicodeSet set) {
        return (in.stopsAtLines ? set.add('\n') : set).complement();
    }

    /** A frozen set is quick to ask but takes some room, so equal ones are shared. */
    private Term term(UnicodeSet set) {
        return known.computeIfAbsent(set, _ -> new Term.Chars(set.getRangeCount() > 2 ? set.freeze() : set));
    }
}
