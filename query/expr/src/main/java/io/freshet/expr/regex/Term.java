package io.freshet.expr.regex;

import com.ibm.icu.text.UnicodeSet;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.List;

/** A parsed regular expression. */
sealed interface Term {
    /** One character of a frozen set. */
    record Chars(UnicodeSet set) implements Term {}

    enum Anchor implements Term {
        TEXT_START,
        TEXT_END,
        LINE_START,
        LINE_END,
        WORD_START,
        WORD_END,
        WORD_EDGE,
        NO_WORD_EDGE
    }

    /** Lookahead, whose automaton reads backward, or lookbehind, whose automaton reads forward. */
    record Look(Automaton body, boolean negated) implements Term {}

    record Group(int number, Term body) implements Term {}

    /** The text of an earlier group, which had this body. */
    record BackReference(int number, Term body) implements Term {}

    record Sequence(List<Term> terms) implements Term {}

    record Choice(List<Term> branches) implements Term {}

    record Repeat(Term body, int least, int most, Greed greed) implements Term {
        static final int UNBOUNDED = Integer.MAX_VALUE;
    }

    /** Which of several possible matches is preferred. */
    enum Greed {
        NONE,
        LONGEST,
        SHORTEST;

        Greed or(Greed other) {
            return this == NONE ? other : this;
        }
    }

    static SqlException invalid(String reason) {
        return new SqlException(SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + reason);
    }

    static SqlException tooComplex() {
        return invalid("regular expression is too complex");
    }
}
