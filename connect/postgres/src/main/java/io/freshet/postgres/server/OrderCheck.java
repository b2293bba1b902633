package io.freshet.postgres.server;

import com.ibm.icu.text.UnicodeSet;
import io.freshet.core.SqlException;
import io.freshet.expr.Collated;
import io.freshet.expr.Collation;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.locale.SampleTexts;
import io.freshet.expr.value.ValueType;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds how far a server's order of some samples is ours. Versions of one library differ in the places of a few rare
 * characters, and those alone are then disputed. A language with other rules differs in its common letters.
 */
final class OrderCheck {

    /** Where too many of these are out of place to list, all are in doubt. */
    private static final String IDEOGRAPHS =
            "[[:Ideographic:][:Hani:][\\u3190-\\u319F\\u3220-\\u3247\\u3280-\\u33FF\\U0001F200-\\U0001F2FF]-[:Cn:]]";
    /** Each column's type carries them. */
    private static final int MAX_DISPUTED_RANGES = 200;

    @SuppressWarnings("ArrayRecordComponent") // Samples are never compared as records.
    private record Sample(String text, long rank, byte[] key) {
        int compareOurs(Sample other) {
            return Integer.signum(Arrays.compareUnsigned(key, other.key));
        }
    }

    /** In the server's order. */
    private final List<Sample> samples;

    private OrderCheck(ValueType type, List<String> texts, long[] ranks) {

        this.samples = IntStream.range(0, ranks.length)
                .mapToObj(i -> new Sample(texts.get(i), ranks[i], key(type, texts.get(i))))
                .sorted(Comparator.comparingLong(Sample::rank))
                .toList();
    }

    private static byte[] key(ValueType type, String text) {
        ByteArrayList key = new ByteArrayList();
        type.appendSortKey(Datum.of(text), key);
        return key.toByteArray();
    }

    /**
     * @param ranks the server's for each text, the same for those that it calls equal
     * @param complete whether all the rare characters are among the texts
     */
    static Collation.Order agreed(Collation collation, List<String> texts, long[] ranks, boolean complete) {
        OrderCheck check;
        try {
            check = new OrderCheck(
                    ValueType.of(SqlType.TEXT.with(new Collated(collation, Collated.Strength.IMPLICIT))), texts, ranks);
        } catch (SqlException _) {
            // Our ICU can't make a collator of the server's locale or rules.
            return Collation.Order.UNKNOWN;
        }
        if (check.agreeWithout(UnicodeSet.EMPTY)) {
            return collation.order();
        }
        UnicodeSet misplaced = check.misplaced();
        if (!complete && misplaced.containsSome(SampleTexts.FIRST_RARE, Character.MAX_CODE_POINT)) {
            misplaced.add(SampleTexts.FIRST_RARE, Character.MAX_CODE_POINT);
        }
        String ideographs = misplaced.getRangeCount() > MAX_DISPUTED_RANGES ? IDEOGRAPHS : "[]";
        String disputed = "[" + ideographs
                + misplaced.removeAll(new UnicodeSet(ideographs)).toPattern(false) + "]";
        boolean few = misplaced.getRangeCount() <= MAX_DISPUTED_RANGES && misplaced.containsNone(SampleTexts.COMMON);
        return few && check.agreeWithout(new UnicodeSet(disputed))
                ? collation.order().disputing(disputed)
                : Collation.Order.UNKNOWN;
    }

    private boolean agreeWithout(UnicodeSet disputed) {
        List<Sample> kept = samples.stream()
                .filter(sample -> disputed.containsNone(sample.text()))
                .toList();
        return IntStream.range(1, kept.size())
                .allMatch(i -> kept.get(i - 1).compareOurs(kept.get(i))
                        == Long.compare(kept.get(i - 1).rank(), kept.get(i).rank()));
    }

    /** The characters that are not among the most that both put in one order. */
    private UnicodeSet misplaced() {
        List<Sample> characters = samples.stream()
                .filter(sample -> sample.text().codePointCount(0, sample.text().length()) == 1)
                .toList();
        // For each length, the place of the least character that ends a rising run of that length.
        IntArrayList ends = new IntArrayList();
        int[] previous = new int[characters.size()];
        for (int i = 0; i < previous.length; i++) {
            int low = 0;
            for (int high = ends.size(); low < high; ) {
                int middle = (low + high) >>> 1;
                if (characters.get(ends.getInt(middle)).compareOurs(characters.get(i)) <= 0) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            previous[i] = low == 0 ? -1 : ends.getInt(low - 1);
            if (low == ends.size()) {
                ends.add(i);
            } else {
                ends.set(low, i);
            }
        }
        BitSet places = new BitSet();
        places.set(0, previous.length);
        for (int i = ends.topInt(); i >= 0; i = previous[i]) {
            places.clear(i);
        }
        UnicodeSet misplaced = new UnicodeSet();
        places.stream().forEach(i -> misplaced.add(characters.get(i).text()));
        return misplaced;
    }
}
