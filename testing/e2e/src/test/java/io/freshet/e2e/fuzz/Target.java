package io.freshet.e2e.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** A parser, with valid samples of its input. Whatever it is given, it must answer or refuse in its documented way. */
interface Target {
    /** Inputs are a few kilobytes, so this is far from proportionate, yet far below what a trusted length could ask for. */
    long MAX_ALLOCATED_BYTES = 512L << 20;

    List<String> NAMES = List.of("protocol", "values", "sql", "copy", "frontier", "messages", "log", "cluster-file");

    List<byte[]> samples() throws IOException;

    /** Returns whether the input was accepted. Anything thrown is a bug. */
    boolean accepts(byte[] input) throws IOException;

    static Target named(String name) throws IOException {
        return switch (name) {
            case "protocol" -> new ClientTargets.Protocol();
            case "values" -> new ClientTargets.Values();
            case "sql" -> new ClientTargets.Statements();
            case "copy" -> new ClientTargets.Copy();
            case "frontier" -> new ClientTargets.Frontiers();
            case "messages" -> new Messages();
            case "log" -> new FileTargets.Log();
            case "cluster-file" -> new FileTargets.ClusterFile();
            default -> throw new IllegalArgumentException("the targets are " + NAMES);
        };
    }

    /** Like {@link #accepts}, and fails if the parser allocates without bound. */
    default boolean check(byte[] input) throws IOException {
        long before = allocatedBytes();
        boolean accepted = accepts(input);
        if (allocatedBytes() - before >= MAX_ALLOCATED_BYTES) {
            // Loading and instrumenting classes allocates too, but only once.
            before = allocatedBytes();
            accepts(input);
            assertThat(allocatedBytes() - before).as("bytes allocated").isLessThan(MAX_ALLOCATED_BYTES);
        }
        return accepted;
    }

    private static long allocatedBytes() {
        return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
    }

    /** A sample for a target whose first byte chooses among its variants. */
    static byte[] choosing(int variant, byte[] rest) {
        return ByteBuffer.allocate(1 + rest.length)
                .put((byte) variant)
                .put(rest)
                .array();
    }

    static <T> T chosen(List<T> variants, byte[] input) {
        return variants.get(input.length == 0 ? 0 : Byte.toUnsignedInt(input[0]) % variants.size());
    }

    static byte[] rest(byte[] input) {
        return Arrays.copyOfRange(input, Math.min(1, input.length), input.length);
    }
}
