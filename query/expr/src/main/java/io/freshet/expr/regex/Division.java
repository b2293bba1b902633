package io.freshet.expr.regex;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Divides a match among a pattern's groups. That can fail only where a back reference turns out not to match. */
final class Division {
    /** What an attempt costs, in steps of a scan. */
    private static final int ATTEMPT = 64;

    private final Subject subject;
    private final IntUnaryOperator fold;

    /** Each group's start and end, or -1. */
    private final int[] bounds;

    Division(Subject subject, IntUnaryOperator fold, int[] bounds) {
        this.subject = subject;
        this.fold = fold;
        this.bounds = bounds;
    }

    /** Takes a stretch that the part's automaton accepts. If it fails, no group has changed. */
    boolean divide(Part part, int start, int end) {
        if (!part.divisible) {
            return true;
        }
        subject.spend(ATTEMPT + bounds.length);
        int[] before = bounds.clone();
        boolean divided = switch (part.term) {
            case Term.Group(int number, Term _) -> {
                bounds[2 * number] = start;
                bounds[2 * number + 1] = end;
                yield divide(part.parts.getFirst(), start, end);
            }
            case Term.BackReference(int number, Term _) -> repeats(number, 1, 1, start, end);
            case Term.Repeat(Term.BackReference reference, int least, int most, Term.Greed _) ->
                repeats(reference.number(), least, most, start, end);
            case Term.Repeat repeat ->
                repetitions(part.parts.getFirst(), repeat, start, end, startsOf(part, start, end, only(end - start)));
            case Term.Choice _ ->
                part.parts.stream()
                        .anyMatch(branch -> endsOf(branch, start, end).get(end - start) && divide(branch, start, end));
            default -> sequence(part.parts, start, end);
        };
        if (!divided) {
            System.arraycopy(before, 0, bounds, 0, bounds.length);
        }
        return divided;
    }

    /** Where a part that begins at {@code start} can end, counted from there. */
    BitSet endsOf(Part part, int start, int limit) {
        return subject.scan(part.forward()).reach(start, limit, only(0));
    }

    /** The candidates, from the one that a part likes best. */
    static IntStream byGreed(Part part, BitSet ends) {
        return part.greed == Term.Greed.SHORTEST
                ? ends.stream()
                : IntStream.iterate(ends.length() - 1, end -> end >= 0, end -> ends.previousSetBit(end - 1));
    }

    private BitSet startsOf(Part part, int low, int high, BitSet ends) {
        return subject.scan(part.backward()).reach(low, high, ends);
    }

    private boolean sequence(List<Part> parts, int start, int end) {
        BitSet[] ends = new BitSet[parts.size()];
        ends[ends.length - 1] = only(end - start);
        for (int i = ends.length - 1; i > 0; i--) {
            ends[i - 1] = startsOf(parts.get(i), start, end, ends[i]);
        }
        return sequenceFrom(0, start, parts, start, end, ends);
    }

    /** {@code ends} has, for each part, the places from which the later ones can reach the end. */
    private boolean sequenceFrom(int index, int at, List<Part> parts, int start, int end, BitSet[] ends) {
        if (index == parts.size()) {
            return true;
        }
        Part part = parts.get(index);
        int[] before = bounds.clone();
        for (int length : byGreed(part, endsOf(part, at, end))
                .filter(length -> ends[index].get(at + length - start))
                .toArray()) {
            if (divide(part, at, at + length) && sequenceFrom(index + 1, at + length, parts, start, end, ends)) {
                return true;
            }
            System.arraycopy(before, 0, bounds, 0, bounds.length);
        }
        return false;
    }

    /** A repetition is empty only if it is needed, or is the only one. {@code resumable} has where more of them can start. */
    private boolean repetitions(Part body, Term.Repeat repeat, int start, int end, BitSet resumable) {
        if (start == end && repeat.least() == 0) {
            if (body.greed != Term.Greed.SHORTEST
                    && repeat.most() > 0
                    && endsOf(body, start, end).get(0)) {
                divide(body, start, end);
            }
            return true;
        }
        int[] before = bounds.clone();
        IntArrayList places = IntArrayList.of(start);
        Deque<Iterator<Integer>> untried = new ArrayDeque<>();
        while (!places.isEmpty()) {
            int at = places.topInt();
            int count = places.size();
            if (untried.size() < count) {
                untried.push(byGreed(body, endsOf(body, at, end))
                        .filter(length -> length > 0 || repeat.least() - count >= end - at)
                        .filter(length -> at + length == end
                                || (count < repeat.most()
                                        && (repeat.least() > 0 || resumable.get(at + length - start))))
                        .iterator());
            }
            System.arraycopy(before, 0, bounds, 0, bounds.length);
            if (!untried.element().hasNext()) {
                untried.pop();
                places.popInt();
                continue;
            }
            int next = at + untried.element().next();
            if (divide(body, at, next)) {
                if (next == end && count >= repeat.least()) {
                    return true;
                }
                places.push(next);
            }
        }
        return false;
    }

    private boolean repeats(int group, int least, int most, int start, int end) {
        int from = bounds[2 * group];
        int length = bounds[2 * group + 1] - from;
        if (from < 0 || length == 0) {
            return from >= 0 && start == end;
        }
        int count = (end - start) / length;
        subject.spend(end - start);
        return (end - start) % length == 0
                && count >= least
                && count <= most
                && IntStream.range(0, end - start)
                        .allMatch(i -> fold.applyAsInt(subject.text.charAt(start + i))
                                == fold.applyAsInt(subject.text.charAt(from + i % length)));
    }

    private static BitSet only(int place) {
        BitSet set = new BitSet();
        set.set(place);
        return set;
    }
}
