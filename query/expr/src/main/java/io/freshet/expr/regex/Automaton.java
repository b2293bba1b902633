package io.freshet.expr.regex;

import com.ibm.icu.text.UnicodeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The states of a term, for reading a text in one direction. It knows nothing of groups, and takes a back reference for
 * anything that its group could match.
 */
final class Automaton {
    static final int ACCEPT = 0;
    private static final int MAX_STATES = 200_000;

    final boolean backward;
    final int start;

    /** Each state's characters or test, which lead to its next state. One without either leads to both of its states. */
    private final List<@Nullable Term> tests = new ArrayList<>();

    private final IntArrayList nexts = new IntArrayList();
    private final IntArrayList others = new IntArrayList();
    private int emitted;

    Automaton(Term term, boolean backward) {
        this.backward = backward;
        this.start = emit(term, add(null, ACCEPT, ACCEPT), true);
    }

    int size() {
        return tests.size();
    }

    @Nullable
    Term test(int state) {
        return tests.get(state);
    }

    int next(int state) {
        return nexts.getInt(state);
    }

    int other(int state) {
        return others.getInt(state);
    }

    /** The characters that a match can begin with, or null if it can be empty. */
    @Nullable
    UnicodeSet firstCharacters() {
        UnicodeSet first = new UnicodeSet();
        BitSet seen = new BitSet();
        for (IntArrayList open = IntArrayList.of(start); !open.isEmpty(); ) {
            int state = open.popInt();
            if (test(state) instanceof Term.Chars(UnicodeSet set)) {
                first.addAll(set);
            } else if (!seen.get(state)) {
                seen.set(state);
                open.add(next(state));
                open.add(other(state));
            }
        }
        return seen.get(ACCEPT) ? null : first.freeze();
    }

    /** The state from which the term leads to {@code next}. A back reference needs no {@code anchors} to hold again. */
    private int emit(Term term, int next, boolean anchors) {
        if (++emitted > 2 * MAX_STATES || size() > MAX_STATES) {
            throw Term.tooComplex();
        }
        return switch (term) {
            case Term.Chars _ -> add(term, next, next);
            case Term.Anchor _, Term.Look _ -> anchors ? add(term, next, next) : next;
            case Term.Group group -> emit(group.body(), next, anchors);
            case Term.BackReference reference -> emit(reference.body(), next, false);
            case Term.Repeat repeat -> emitRepeat(repeat, next, anchors);
            case Term.Sequence(List<Term> terms) -> {
                int state = next;
                for (Term each : backward ? terms : terms.reversed()) {
                    state = emit(each, state, anchors);
                }
                yield state;
            }
            case Term.Choice(List<Term> branches) -> {
                int state = emit(branches.getFirst(), next, anchors);
                for (Term branch : branches.subList(1, branches.size())) {
                    state = add(null, state, emit(branch, next, anchors));
                }
                yield state;
            }
        };
    }

    private int emitRepeat(Term.Repeat repeat, int next, boolean anchors) {
        int state = next;
        int required = repeat.least();
        if (repeat.most() == Term.Repeat.UNBOUNDED) {
            int loop = add(null, next, next);
            int body = emit(repeat.body(), loop, anchors);
            nexts.set(loop, body);
            state = required-- > 0 ? body : loop;
        } else {
            for (int optional = required; optional < repeat.most(); optional++) {
                state = add(null, emit(repeat.body(), state, anchors), next);
            }
        }
        for (int i = 0; i < required; i++) {
            state = emit(repeat.body(), state, anchors);
        }
        return state;
    }

    private int add(@Nullable Term test, int next, int other) {
        tests.add(test);
        nexts.add(next);
        others.add(other);
        return tests.size() - 1;
    }
}
