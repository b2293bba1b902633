package io.freshet.expr.regex;

import com.ibm.icu.text.UnicodeSet;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Effort;
import java.util.BitSet;
import java.util.IdentityHashMap;

/** A text that is being searched, and what holds at each place in it. */
final class Subject {
    /** Back references can take exponential time, and repeated searches quadratic. This is some ten seconds. */
    private static final long MAX_STEPS = 1L << 31;

    final String text;
    private final UnicodeSet word;
    private final IdentityHashMap<Automaton, Scan> scans = new IdentityHashMap<>(2);
    private final IdentityHashMap<Automaton, BitSet> looks = new IdentityHashMap<>(0);
    private long steps;
    private long meteredSteps;

    Subject(String text, UnicodeSet word) {
        this.text = text;
        this.word = word;
    }

    Scan scan(Automaton automaton) {
        return scans.computeIfAbsent(automaton, _ -> new Scan(automaton, this));
    }

    void spend(int work) {
        steps += work;
        if (steps - meteredSteps >= Effort.GATHERED_STEPS) {
            Effort.spend(steps - meteredSteps);
            meteredSteps = steps;
        }
        if (steps > MAX_STEPS) {
            throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "matching the regular expression takes too long");
        }
    }

    boolean holds(Term test, int at) {
        if (test instanceof Term.Look(Automaton body, boolean negated)) {
            return matchesOf(body).get(at) != negated;
        }
        return switch ((Term.Anchor) test) {
            case TEXT_START -> at == 0;
            case TEXT_END -> at == text.length();
            case LINE_START -> at == 0 || text.charAt(at - 1) == '\n';
            case LINE_END -> at == text.length() || text.charAt(at) == '\n';
            case WORD_START -> !afterWord(at) && beforeWord(at);
            case WORD_END -> afterWord(at) && !beforeWord(at);
            case WORD_EDGE -> afterWord(at) != beforeWord(at);
            case NO_WORD_EDGE -> afterWord(at) == beforeWord(at);
        };
    }

    /** One pass from the other end finds every place where a lookahead or lookbehind matches. */
    private BitSet matchesOf(Automaton look) {
        BitSet places = looks.get(look);
        if (places == null) {
            BitSet everywhere = new BitSet();
            everywhere.set(0, text.length() + 1);
            places = scan(look).reach(0, text.length(), everywhere);
            looks.put(look, places);
        }
        return places;
    }

    private boolean afterWord(int at) {
        return at > 0 && word.contains(text.codePointBefore(at));
    }

    private boolean beforeWord(int at) {
        return at < text.length() && word.contains(text.codePointAt(at));
    }
}
