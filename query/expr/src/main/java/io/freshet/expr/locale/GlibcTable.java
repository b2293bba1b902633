package io.freshet.expr.locale;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Check;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** The weights that one of the GNU C library's locales gives to characters. {@code scripts/glibc_orders.py} has the format. */
final class GlibcTable {
    static final int LEVELS = 4;

    /**
     * A character, or a sequence that sorts as one.
     *
     * @param backward a bit for each level at which a run of such elements is read from its end
     * @param weights at each level; none where it is ignored
     */
    @SuppressWarnings("ArrayRecordComponent") // Elements are never compared or changed.
    record Element(byte[] text, int backward, int[][] weights) {}

    private static final Element[] NONE = {};

    /** By their first characters, the longest first. */
    private final Int2ObjectOpenHashMap<Element[]> elements = new Int2ObjectOpenHashMap<>();
    /** Stands for each byte of a character that the locale doesn't define. */
    private final Element undefined;

    GlibcTable(String name) {
        try (BufferedReader lines =
                new BufferedReader(new InputStreamReader(new GZIPInputStream(resource(name + ".gz")), UTF_8))) {
            int[] latest = new int[LEVELS + 1];
            this.undefined = element(lines.readLine(), latest);
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                Element element = element(line, latest);
                // The lines are in order, so a sequence comes after any that begins it.
                elements.merge(
                        codePoint(element.text, 0),
                        new Element[] {element},
                        (earlier, later) -> Stream.concat(Stream.of(later), Stream.of(earlier))
                                .toArray(Element[]::new));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static InputStream resource(String name) {
        return Check.notNull(GlibcTable.class.getResourceAsStream(name), name);
    }

    private static Element element(String line, int[] latest) {
        String[] fields = line.split(",", -1);
        int[] characters = numbers(fields[0], latest, LEVELS);
        int[][] weights = new int[LEVELS][];
        Arrays.setAll(weights, level -> numbers(fields[2 + level], latest, level));
        return new Element(
                new String(characters, 0, characters.length).getBytes(UTF_8), Integer.parseInt(fields[1]), weights);
    }

    private static int[] numbers(String differences, int[] latest, int field) {
        if (differences.isEmpty()) {
            return IntArrays.EMPTY_ARRAY;
        }
        String[] steps = differences.split(" ", -1);
        int[] numbers = new int[steps.length];
        for (int i = 0; i < steps.length; i++) {
            latest[field] += Integer.parseInt(steps[i]);
            numbers[i] = latest[field];
        }
        return numbers;
    }

    /** The element that starts at a byte of valid UTF-8. */
    Element at(byte[] text, int at) {
        for (Element candidate : elements.getOrDefault(codePoint(text, at), NONE)) {
            int end = at + candidate.text.length;
            if (end <= text.length && Arrays.equals(text, at, end, candidate.text, 0, candidate.text.length)) {
                return candidate;
            }
        }
        return undefined;
    }

    /** How many bytes of a string the element takes. */
    static int length(Element element) {
        return Math.max(1, element.text.length);
    }

    /** Negative in the middle of a character. */
    private static int codePoint(byte[] text, int at) {
        int length = Integer.numberOfLeadingZeros(~(text[at] << 24));
        if (length < 2) {
            return text[at];
        }
        int c = text[at] & (0x7F >> length);
        for (int i = 1; i < length; i++) {
            c = c << 6 | (text[at + i] & 0x3F);
        }
        return c;
    }
}
