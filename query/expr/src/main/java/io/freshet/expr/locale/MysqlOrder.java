package io.freshet.expr.locale;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.chars.CharArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.GZIPInputStream;

/** The order of one of MySQL's collations that have one level and no contractions. {@code scripts/mysql_orders.py} writes their tables. */
final class MysqlOrder implements TextOrder {
    private static final Map<String, MysqlOrder> KNOWN = new ConcurrentHashMap<>();

    /** It needs no table. */
    private static final String CODE_POINTS = "bin";

    private static final int MOST_WEIGHTS = 32;

    /** After a space's weight in a key: what comes after the spaces. */
    private static final byte LOWER = 0;

    private static final byte END = 1;
    private static final byte HIGHER = 2;

    /** Where each code point's weights start. Both are empty for {@link #CODE_POINTS}. */
    private final IntArrayList starts = new IntArrayList();

    private final CharArrayList weights = new CharArrayList();

    /** Whether a string compares as if spaces followed it for ever. */
    private final boolean pads;

    private MysqlOrder(String table) {
        this.pads = !table.contains("_0900_");
        if (!table.equals(CODE_POINTS)) {
            load(table);
        }
    }

    static MysqlOrder of(String table) {
        return KNOWN.computeIfAbsent(table, MysqlOrder::new);
    }

    static Optional<String> tableOf(String collation) {
        String wide = collation.replace("utf8mb3", "utf8mb4");
        if (wide.equals("utf8mb4_bin") || wide.equals("ascii_bin")) {
            return Optional.of(CODE_POINTS);
        }
        return Optional.of(wide)
                .filter(name -> name.matches("\\w+") && MysqlOrder.class.getResource(name + ".gz") != null);
    }

    @Override
    public int compare(byte[] left, byte[] right) {
        return Arrays.compareUnsigned(key(left), key(right));
    }

    @Override
    public byte[] key(byte[] text) {
        IntArrayList all = new IntArrayList(text.length);
        new String(text, UTF_8).codePoints().forEach(point -> weigh(point, all));
        int space = starts.isEmpty() ? ' ' : weights.getChar(starts.getInt(' '));
        ByteArrayList key = new ByteArrayList(2 * all.size() + 4);
        int spaces = 0;
        for (int i = 0; i < all.size(); i++) {
            int weight = all.getInt(i);
            if (pads && weight == space) {
                spaces++;
                continue;
            }
            for (; spaces > 0; spaces--) {
                append(space, key);
                key.add(weight < space ? LOWER : HIGHER);
            }
            append(weight, key);
        }
        if (pads) {
            append(space, key);
            key.add(END);
        }
        return key.toByteArray();
    }

    private void weigh(int point, IntArrayList out) {
        if (starts.isEmpty()) {
            out.add(point);
            return;
        }
        for (int at = starts.getInt(point); at < starts.getInt(point + 1); at++) {
            out.add(weights.getChar(at));
        }
    }

    private void append(int weight, ByteArrayList key) {
        if (starts.isEmpty()) {
            key.add((byte) (weight >> Short.SIZE));
        }
        key.add((byte) (weight >> Byte.SIZE));
        key.add((byte) weight);
    }

    private void load(String table) {
        try (BufferedReader lines = new BufferedReader(
                new InputStreamReader(new GZIPInputStream(GlibcTable.resource(table + ".gz")), UTF_8))) {
            int[] latest = new int[MOST_WEIGHTS];
            starts.add(0);
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                String[] steps = line.isEmpty() ? new String[0] : line.split(" ", -1);
                for (int place = 0; place < steps.length; place++) {
                    latest[place] += Integer.parseInt(steps[place]);
                    weights.add((char) latest[place]);
                }
                starts.add(weights.size());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        starts.trim();
        weights.trim();
    }
}
