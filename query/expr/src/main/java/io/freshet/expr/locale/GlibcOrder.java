package io.freshet.expr.locale;

import io.freshet.core.row.Allowance;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The order of {@code strcoll} in the GNU C library since version 2.28, which follows ISO 14651. Strings are compared by
 * all their letters first, then by accents, then by case, and last by where each character stands.
 */
public final class GlibcOrder implements TextOrder {
    /** The table of most languages. */
    public static final String COMMON_TABLE = "en_US";

    private static final Properties TABLES = tables();
    private static final Map<String, GlibcOrder> KNOWN = new ConcurrentHashMap<>();

    // A key's separators are below any byte that starts a weight, and need no escape in a sort key.
    private static final byte END_OF_LEVEL = 2;
    private static final byte END_OF_ELEMENT = 3;
    private static final int LEAST_WEIGHT = 4;

    /** The key, its copy, and the lists of elements that it is made from. */
    private static final long KEY_BYTES_PER_BYTE = 32;

    private final GlibcTable table;

    private GlibcOrder(String name) {
        this.table = new GlibcTable(name);
    }

    static GlibcOrder of(String table) {
        return KNOWN.computeIfAbsent(table, GlibcOrder::new);
    }

    /** The table of a locale such as {@code de_DE.UTF-8}, if it is one of those whose tables were made. */
    public static Optional<String> tableOf(String locale) {
        return Optional.ofNullable(TABLES.getProperty(locale.replaceFirst("(?i)\\.utf-?8$", "")));
    }

    private static Properties tables() {
        try (InputStream in = GlibcTable.resource("glibc.properties")) {
            Properties tables = new Properties();
            tables.load(in);
            return tables;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Nearly all strings differ in a letter, which is found without making keys. */
    @Override
    public int compare(byte[] left, byte[] right) {
        FirstLevel a = new FirstLevel(left);
        FirstLevel b = new FirstLevel(right);
        while (true) {
            int weight = a.next();
            int order = Integer.compare(weight, b.next());
            if (order != 0) {
                return order;
            }
            if (weight < 0) {
                return Arrays.compareUnsigned(key(left), key(right));
            }
        }
    }

    /** The weights of a string's first level, which no locale reads backwards. */
    private final class FirstLevel {
        private final byte[] text;
        private int at;
        private int[] weights = IntArrays.EMPTY_ARRAY;
        private int taken;

        FirstLevel(byte[] text) {
            this.text = text;
        }

        /** Negative after the last. */
        int next() {
            while (taken == weights.length) {
                if (at == text.length) {
                    return -1;
                }
                GlibcTable.Element element = table.at(text, at);
                at += GlibcTable.length(element);
                weights = element.weights()[0];
                taken = 0;
            }
            return weights[taken++];
        }
    }

    @Override
    public byte[] key(byte[] text) {
        Allowance.require(KEY_BYTES_PER_BYTE * text.length);
        List<GlibcTable.Element> elements = new ArrayList<>(text.length);
        for (int at = 0; at < text.length; at += GlibcTable.length(elements.getLast())) {
            elements.add(table.at(text, at));
        }
        ByteArrayList key = new ByteArrayList();
        for (int level = 0; level < GlibcTable.LEVELS; level++) {
            appendLevel(asRead(elements, level), level, key);
        }
        return key.toByteArray();
    }

    /**
     * The elements as {@code strcoll} reads them at a level, which is not quite as {@code strxfrm} does. Of a backward run it
     * reads the last element, and then counts the others from where it last stopped, which is before any elements that it
     * has ignored since. It also counts one too few, unless the run ends the string. PostgreSQL's order is that of {@code strcoll}.
     */
    private static List<GlibcTable.Element> asRead(List<GlibcTable.Element> elements, int level) {
        List<GlibcTable.Element> read = new ArrayList<>(elements.size());
        int stopped = 0;
        int run = 0;
        for (int at = 0; at <= elements.size(); at++) {
            boolean ended = at == elements.size();
            if (!ended && (elements.get(at).backward() >> level & 1) != 0) {
                run++;
                continue;
            }
            if (run > 0) {
                read.add(elements.get(at - 1));
                read.addAll(elements.subList(stopped, stopped + Math.max(0, run - (ended ? 1 : 2)))
                        .reversed());
            }
            if (!ended) {
                read.add(elements.get(at));
                stopped = run > 0 || elements.get(at).weights()[level].length > 0 ? at + 1 : stopped;
            }
            run = 0;
        }
        return read;
    }

    private static void appendLevel(List<GlibcTable.Element> elements, int level, ByteArrayList key) {
        boolean byPosition = level == GlibcTable.LEVELS - 1;
        int ignored = 0;
        for (GlibcTable.Element element : elements) {
            int[] weights = element.weights()[level];
            if (byPosition && weights.length > 0) {
                key.add(END_OF_ELEMENT);
                appendNumber(ignored, key);
            }
            ignored = weights.length == 0 ? ignored + 1 : 0;
            for (int weight : weights) {
                appendNumber(weight, key);
            }
        }
        key.add(END_OF_LEVEL);
    }

    /** In as few bytes as it needs, of which the first tells how many follow. */
    private static void appendNumber(int number, ByteArrayList key) {
        int value = number + LEAST_WEIGHT;
        int following = value < 0x80 ? 0 : value < 1 << 13 ? 1 : value < 1 << 19 ? 2 : 4;
        int marker = following == 0 ? 0 : following == 1 ? 0x80 : following == 2 ? 0xC0 : 0xE0;
        key.add((byte) (marker | (value >> (7 * following))));
        for (int i = following - 1; i >= 0; i--) {
            key.add((byte) (0x80 | (value >> (7 * i))));
        }
    }
}
