package io.freshet.expr.regex;

import com.ibm.icu.text.UnicodeSet;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Follows all of an automaton's paths through a text at once, so its time is linear in the text. */
final class Scan {
    record Span(int start, int end) {}

    private final Automaton automaton;
    private final Subject subject;

    /** For each state, the last step at which a path reached it. */
    private final int[] reached;

    private final int[] open;

    /** The paths that wait for a character: each one's state and where it began, the earliest first. */
    private int[] paths;

    private int[] previous;
    private int size;
    private int step;

    /** Where the earliest path that has just been accepted began, or -1. */
    private int accepted;

    Scan(Automaton automaton, Subject subject) {
        this.automaton = automaton;
        this.subject = subject;
        this.reached = new int[automaton.size()];
        this.open = new int[automaton.size() + 1];
        this.paths = new int[2 * automaton.size()];
        this.previous = new int[2 * automaton.size()];
    }

    /** The match that starts first, and of those the longest or the shortest. With no greed, any match. */
    @Nullable
    Span search(int from, Term.Greed greed, @Nullable UnicodeSet first) {
        String text = subject.text;
        Span best = null;
        reset();
        for (int at = from; ; ) {
            while (size == 0
                    && accepted < 0
                    && first != null
                    && at < text.length()
                    && !first.contains(text.codePointAt(at))) {
                at += Character.charCount(text.codePointAt(at));
                step++;
            }
            if (best == null) {
                follow(automaton.start, at, at);
            }
            if (accepted >= 0) {
                best = new Span(accepted, at);
                while (size > 0
                        && (greed == Term.Greed.NONE
                                || paths[size - 1] > accepted - (greed == Term.Greed.SHORTEST ? 1 : 0))) {
                    size -= 2;
                }
            }
            if (at == text.length() || (size == 0 && best != null)) {
                return best;
            }
            at = advance(at);
        }
    }

    /** Where the matches that begin at any of the {@code seeds} end, between two places. Both sets count from {@code low}. */
    BitSet reach(int low, int high, BitSet seeds) {
        BitSet ends = new BitSet();
        if (seeds.isEmpty()) {
            return ends;
        }
        int first = low + seeds.nextSetBit(0);
        int last = low + seeds.length() - 1;
        reset();
        for (int at = automaton.backward ? last : first; ; at = advance(at)) {
            if (seeds.get(at - low)) {
                follow(automaton.start, at, at);
            }
            ends.set(at - low, accepted >= 0);
            if (automaton.backward
                    ? at <= low || (size == 0 && at <= first)
                    : at >= high || (size == 0 && at >= last)) {
                return ends;
            }
        }
    }

    private void reset() {
        size = 0;
        accepted = -1;
        step++;
    }

    private int advance(int at) {
        int c = automaton.backward ? subject.text.codePointBefore(at) : subject.text.codePointAt(at);
        int to = at + (automaton.backward ? -1 : 1) * Character.charCount(c);
        int[] waiting = paths;
        int count = size;
        paths = previous;
        previous = waiting;
        reset();
        subject.spend(1 + count);
        for (int i = 0; i < count; i += 2) {
            if (automaton.test(waiting[i]) instanceof Term.Chars(UnicodeSet set) && set.contains(c)) {
                follow(automaton.next(waiting[i]), waiting[i + 1], to);
            }
        }
        return to;
    }

    private void follow(int from, int began, int at) {
        int depth = 0;
        open[depth++] = from;
        while (depth > 0) {
            int state = open[--depth];
            if (reached[state] == step) {
                continue;
            }
            reached[state] = step;
            Term test = automaton.test(state);
            if (state == Automaton.ACCEPT) {
                accepted = began;
            } else if (test instanceof Term.Chars) {
                paths[size++] = state;
                paths[size++] = began;
            } else if (test == null) {
                open[depth++] = automaton.other(state);
                open[depth++] = automaton.next(state);
            } else if (subject.holds(test, at)) {
                open[depth++] = automaton.next(state);
            }
        }
    }
}
