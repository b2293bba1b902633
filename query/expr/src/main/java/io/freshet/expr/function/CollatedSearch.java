package io.freshet.expr.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.row.Effort;
import io.freshet.expr.Collation;
import io.freshet.expr.locale.TextOrder;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Utf8;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Looks for strings in a text under a nondeterministic collation, where a match may have any length. */
final class CollatedSearch {
    /** Each stretch of the text may have to be tried, so the work grows with the square of its length at least. */
    private static final long MAX_COMPARED_BYTES = 1L << 30;

    private final TextOrder order;
    private final byte[] text;
    private final Effort.Tab effort = new Effort.Tab();
    private long comparedBytes;

    CollatedSearch(Collation collation, byte[] text) {
        collation.requireSearch();
        this.order = TextOrder.of(collation);
        this.text = text;
    }

    /** Follows all the places in the text that the pattern so far can reach. */
    boolean isLike(byte[] pattern) {
        BitSet reached = new BitSet();
        reached.set(0);
        for (int p = 0; p < pattern.length && !reached.isEmpty(); ) {
            effort.add(reached.cardinality() + (pattern[p] == '%' ? text.length : reached.length() / Long.SIZE));
            BitSet next = new BitSet();
            if (pattern[p] == '%') {
                for (int at = reached.nextSetBit(0); at <= text.length; at = Utf8.next(text, at)) {
                    next.set(at);
                }
                p++;
            } else if (pattern[p] == '_') {
                reached.stream().filter(at -> at < text.length).forEach(at -> next.set(Utf8.next(text, at)));
                p++;
            } else {
                ByteArrayList literal = new ByteArrayList();
                p = readLiteral(pattern, p, literal);
                // What ends the pattern must match all that is left.
                int leastEnd = p == pattern.length ? text.length : 0;
                byte[] sought = literal.toByteArray();
                reached.stream()
                        .filter(at -> at < text.length)
                        .forEach(at -> ends(at, leastEnd, sought).forEach(next::set));
            }
            reached = next;
        }
        return reached.get(text.length);
    }

    private static int readLiteral(byte[] pattern, int start, ByteArrayList literal) {
        int p = start;
        while (p < pattern.length && pattern[p] != '%' && pattern[p] != '_') {
            p += pattern[p] == '\\' ? 1 : 0;
            if (p == pattern.length) {
                throw LikeFunctions.endsWithEscape();
            }
            literal.add(pattern[p++]);
        }
        return p;
    }

    /** The text between matches, which are as long as they can be. */
    List<String> split(byte[] sought) {
        List<String> parts = new ArrayList<>();
        int start = 0;
        for (int at = 0; at < text.length && sought.length > 0; ) {
            OptionalInt end = ends(at, at + 1, sought).max();
            if (end.isPresent()) {
                parts.add(new String(text, start, at - start, UTF_8));
                start = end.getAsInt();
            }
            at = end.orElse(Utf8.next(text, at));
        }
        parts.add(new String(text, start, text.length - start, UTF_8));
        return parts;
    }

    /** Where the matches that begin at {@code start} end. */
    private IntStream ends(int start, int leastEnd, byte[] sought) {
        return IntStream.iterate(
                        leastEnd == text.length ? leastEnd : start,
                        end -> end <= text.length,
                        end -> Utf8.next(text, end))
                .filter(end -> end >= leastEnd && matches(start, end, sought));
    }

    private boolean matches(int start, int end, byte[] sought) {
        comparedBytes += end - start + sought.length;
        effort.add(16L + end - start + sought.length);
        if (comparedBytes > MAX_COMPARED_BYTES) {
            throw Errors.limitExceeded("this text is too long to search under a nondeterministic collation");
        }
        return order.compare(Arrays.copyOfRange(text, start, end), sought) == 0;
    }
}
