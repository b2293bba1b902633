package io.freshet.bench.profile;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Linux's counters, as {@code proc(5)} describes them. What belongs to a process or thread that has ended is empty. */
record Proc(Path root) {
    static final Proc OF_THIS_MACHINE = new Proc(Path.of("/proc"));

    /** Linux reports CPU time in hundredths of a second, whatever its own tick. */
    private static final long TICK_NANOS = 10_000_000;

    /** The CPU time of a process or a thread. */
    record Cpu(String name, long userNanos, long kernelNanos) {}

    /** A thread's time on a core, and in the queue for one. */
    record Scheduled(long runningNanos, long queuedNanos) {}

    /** @param stolenNanos the time for which a virtual machine's host withheld cores that had work */
    record Machine(long idleNanos, long stolenNanos, long loopbackBytes, long loopbackPackets, long diskBytes) {
        Machine minus(Machine earlier) {
            return new Machine(
                    idleNanos - earlier.idleNanos,
                    stolenNanos - earlier.stolenNanos,
                    loopbackBytes - earlier.loopbackBytes,
                    loopbackPackets - earlier.loopbackPackets,
                    diskBytes - earlier.diskBytes);
        }
    }

    Path process(long pid) {
        return root.resolve(Long.toString(pid));
    }

    static List<Path> threads(Path process) {
        try (Stream<Path> threads = Files.list(process.resolve("task"))) {
            return threads.toList();
        } catch (IOException | UncheckedIOException _) {
            return List.of();
        }
    }

    /** The name is in brackets, and may hold spaces and brackets itself. */
    static Optional<Cpu> cpu(Path task) {
        return read(task.resolve("stat")).map(line -> {
            int nameEnd = line.lastIndexOf(')');
            List<String> fields = fields(line.substring(nameEnd + 1));
            return new Cpu(
                    line.substring(line.indexOf('(') + 1, nameEnd),
                    TICK_NANOS * number(fields, 11),
                    TICK_NANOS * number(fields, 12));
        });
    }

    static Optional<Scheduled> scheduled(Path thread) {
        return read(thread.resolve("schedstat"))
                .map(Proc::fields)
                .map(fields -> new Scheduled(number(fields, 0), number(fields, 1)));
    }

    /** The kernel's function in which a thread sleeps, or {@code 0} if it can run. */
    static Optional<String> sleepsIn(Path thread) {
        return read(thread.resolve("wchan"));
    }

    Machine machine() {
        List<String> cpu = line("stat", "cpu");
        List<String> loopback = line("net/dev", "lo:");
        return new Machine(
                TICK_NANOS * (number(cpu, 4) + number(cpu, 5)),
                TICK_NANOS * number(cpu, 8),
                number(loopback, 1),
                number(loopback, 2),
                1024 * number(line("vmstat", "pgpgout"), 1));
    }

    private List<String> line(String file, String first) {
        return read(root.resolve(file)).stream()
                .flatMap(String::lines)
                .map(Proc::fields)
                .filter(fields -> fields.getFirst().equals(first))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(root.resolve(file) + " has no line for " + first));
    }

    private static Optional<String> read(Path file) {
        try {
            return Optional.of(Files.readString(file, StandardCharsets.ISO_8859_1))
                    .filter(text -> !text.isEmpty());
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static List<String> fields(String line) {
        return Arrays.asList(line.strip().split(" +"));
    }

    private static long number(List<String> fields, int index) {
        return Long.parseLong(fields.get(index));
    }
}
