package io.freshet.e2e.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Damages samples the way that finds most bugs without any guidance: at bytes, at lengths, and by splicing. */
public final class Mutator {
    private static final int[] EDGES = {0, 1, -1, 0x7F, 0x80, 0xFF, 0x7FFF, 0xFFFF, Integer.MAX_VALUE, Integer.MIN_VALUE
    };
    private static final int MAX_EDITS = 3;
    private static final int MAX_SPLICE = 24;

    private final Random random;
    private final List<byte[]> samples;

    public Mutator(long seed, List<byte[]> samples) {
        this.random = new Random(seed);
        this.samples = samples;
    }

    public byte[] next() {
        return damage(anySample());
    }

    public byte[] damage(byte[] sample) {
        byte[] bytes = sample;
        for (int edits = 1 + random.nextInt(MAX_EDITS); edits > 0; edits--) {
            bytes = edit(bytes);
        }
        return bytes;
    }

    private byte[] edit(byte[] bytes) {
        int at = random.nextInt(bytes.length + 1);
        return switch (random.nextInt(7)) {
            case 0 -> replace(bytes, at, 1, new byte[] {(byte) random.nextInt()});
            case 1 -> replace(bytes, at, 1, new byte[] {(byte) edge()});
            case 2 ->
                replace(
                        bytes,
                        at,
                        Integer.BYTES,
                        ByteBuffer.allocate(Integer.BYTES).putInt(edge()).array());
            case 3 -> replace(bytes, at, 0, Integer.toString(edge()).getBytes(UTF_8));
            case 4 -> replace(bytes, at, 1 + random.nextInt(MAX_SPLICE), new byte[0]);
            case 5 -> replace(bytes, at, random.nextInt(2) * random.nextInt(MAX_SPLICE), pieceOf(anySample()));
            default -> Arrays.copyOf(bytes, at);
        };
    }

    private int edge() {
        return EDGES[random.nextInt(EDGES.length)];
    }

    private byte[] anySample() {
        return samples.get(random.nextInt(samples.size()));
    }

    private byte[] pieceOf(byte[] bytes) {
        int from = random.nextInt(bytes.length + 1);
        return Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + random.nextInt(MAX_SPLICE)));
    }

    private static byte[] replace(byte[] bytes, int at, int length, byte[] with) {
        int end = Math.min(bytes.length, at + length);
        return ByteBuffer.allocate(at + with.length + bytes.length - end)
                .put(bytes, 0, at)
                .put(with)
                .put(bytes, end, bytes.length - end)
                .array();
    }
}
