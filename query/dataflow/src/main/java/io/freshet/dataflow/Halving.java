package io.freshet.dataflow;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Deals a group's views into two groups. An operator that both need is then run twice, so views of one shape, which share most of
 * theirs, stay together.
 */
final class Halving {
    /** A split that leaves either half with more of the whole than this isn't worth its fill. */
    private static final double MOST_LEFT = 0.8;

    /** A view joins a half that already has all but this much of what it needs, however heavy that half is. */
    private static final double SAME_SHAPE = 0.25;

    /** What the operators cost that work for just these views, which are given by their places. */
    record Cost(BitSet views, long amount) {}

    private Halving() {}

    /** The places of one half's views, or none if there is no good split. */
    static BitSet of(int views, List<Cost> costs) {
        List<List<Cost>> needs = IntStream.range(0, views)
                .mapToObj(view ->
                        costs.stream().filter(cost -> cost.views.get(view)).toList())
                .toList();
        long[] alone = needs.stream().mapToLong(Halving::total).toArray();
        Half first = new Half();
        Half second = new Half();
        IntStream.range(0, views)
                .boxed()
                .sorted(Comparator.comparingLong(view -> -alone[view]))
                .forEachOrdered(view -> {
                    long toFirst = first.added(needs.get(view));
                    long toSecond = second.added(needs.get(view));
                    boolean hasItsShape = Math.min(toFirst, toSecond) < SAME_SHAPE * alone[view] && toFirst != toSecond;
                    boolean joinsFirst =
                            hasItsShape ? toFirst < toSecond : first.amount + toFirst <= second.amount + toSecond;
                    Half half = joinsFirst ? first : second;
                    half.views.set(view);
                    half.amount += joinsFirst ? toFirst : toSecond;
                });
        return Math.max(first.amount, second.amount) < MOST_LEFT * total(costs) ? first.views : new BitSet();
    }

    private static long total(List<Cost> costs) {
        return costs.stream()
                .filter(cost -> !cost.views.isEmpty())
                .mapToLong(Cost::amount)
                .sum();
    }

    private static final class Half {
        final BitSet views = new BitSet();
        long amount;

        /** What it would cost more with a view that has these needs. */
        long added(List<Cost> needs) {
            return total(
                    needs.stream().filter(cost -> !cost.views.intersects(views)).toList());
        }
    }
}
