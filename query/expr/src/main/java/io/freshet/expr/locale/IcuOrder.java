package io.freshet.expr.locale;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ibm.icu.text.Collator;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.RuleBasedCollator;
import com.ibm.icu.text.UnicodeSet;
import com.ibm.icu.util.ULocale;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Collation;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The order of one of ICU's collators. */
final class IcuOrder implements TextOrder {
    private static final Map<Collation.Order, IcuOrder> KNOWN = new ConcurrentHashMap<>();
    /** ICU sorts these as it does unassigned characters: by their code points, after all scripts. */
    private static final int PRIVATE_USE = 0x100000;

    private static final int HALF_BITS = 11;

    /** ICU's time can grow with the square of the number of marks on one letter. No writing has more than a few. */
    private static final int MOST_MARKS = 256;

    private static final char COMBINING_GRAPHEME_JOINER = 0x34F;

    /** A frozen collator has one buffer, behind a lock. */
    private final ThreadLocal<Collator> collators;
    /** What the server's ICU has no place for, if it is older than ours. */
    private final UnicodeSet unassigned;

    private IcuOrder(Collation.Order order) {
        Collator frozen = collator(order).freeze();
        this.collators = ThreadLocal.withInitial(frozen::cloneAsThawed);
        this.unassigned = order.unicode() == 0
                ? UnicodeSet.EMPTY
                : Repertoire.of(order.unicode())
                        .cloneAsThawed()
                        .complement()
                        .addAll(new UnicodeSet("[:Co:]"))
                        .remove(0xFFFE, 0xFFFF)
                        .freeze();
    }

    static IcuOrder of(Collation.Order order) {
        return KNOWN.computeIfAbsent(order, IcuOrder::new);
    }

    /** PostgreSQL keeps a locale as a language tag, and before version 16 kept it as it was written. */
    static ULocale locale(String name) {
        return name.contains("@") || name.contains("_") ? new ULocale(name) : ULocale.forLanguageTag(name);
    }

    private static Collator collator(Collation.Order order) {
        try {
            RuleBasedCollator plain = (RuleBasedCollator) Collator.getInstance(locale(order.locale()));
            return order.rules().isEmpty() ? plain : new RuleBasedCollator(plain.getRules() + order.rules());
        } catch (Exception e) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "could not open collator for locale \"" + order.locale() + "\": " + e.getMessage());
        }
    }

    @Override
    public int compare(byte[] left, byte[] right) {
        String a = read(left);
        String b = read(right);
        // Beyond ASCII, ICU4J's comparison can disagree with its keys and with ICU4C: it puts "Aß" after "åß".
        return a.length() == left.length && b.length() == right.length
                ? collators.get().compare(a, b)
                : Arrays.compareUnsigned(key(a), key(b));
    }

    @Override
    public byte[] key(byte[] text) {
        return key(read(text));
    }

    private byte[] key(String text) {
        return collators.get().getCollationKey(text).toByteArray();
    }

    /** Each character that the server doesn't know becomes two for private use, which keep the order of the code points. */
    private String read(byte[] utf8) {
        String text = new String(utf8, UTF_8);
        if (text.length() == utf8.length) {
            return text;
        }
        text = text.length() > MOST_MARKS ? withShortRunsOfMarks(text) : text;
        if (unassigned.containsNone(text)) {
            return text;
        }
        StringBuilder out = new StringBuilder();
        text.codePoints().forEach(c -> {
            if (unassigned.contains(c)) {
                out.appendCodePoint(PRIVATE_USE + (c >> HALF_BITS)).appendCodePoint(PRIVATE_USE + c % (1 << HALF_BITS));
            } else {
                out.appendCodePoint(c);
            }
        });
        return out.toString();
    }

    /** As in Unicode's stream-safe format, a long run is divided by a character that has no weight. */
    private static String withShortRunsOfMarks(String text) {
        StringBuilder out = new StringBuilder(text.length());
        int run = 0;
        for (int at = 0; at < text.length(); at = text.offsetByCodePoints(at, 1)) {
            int c = text.codePointAt(at);
            run = Normalizer2.getNFDInstance().hasBoundaryBefore(c) ? 0 : run + 1;
            if (run > MOST_MARKS) {
                out.append(COMBINING_GRAPHEME_JOINER);
                run = 1;
            }
            out.appendCodePoint(c);
        }
        return out.toString();
    }
}
