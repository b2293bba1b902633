package io.freshet.bench.boards;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The CPU time that some processes have used, by the names of their threads without their numbers. It needs Linux. */
record ThreadTimes(SortedMap<String, Double> seconds) {
    private static final double TICKS_A_SECOND = 100;
    private static final int USER_TICKS = 11;

    static ThreadTimes of(List<Long> pids) throws IOException {
        SortedMap<String, Double> seconds = new TreeMap<>();
        for (long pid : pids) {
            try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
                for (Path thread : threads.toList()) {
                    add(thread.resolve("stat"), seconds);
                }
            }
        }
        return new ThreadTimes(seconds);
    }

    private static void add(Path stat, SortedMap<String, Double> seconds) {
        try {
            String line = Files.readString(stat);
            String name = line.substring(line.indexOf('(') + 1, line.lastIndexOf(')'))
                    .replaceAll("^[a-z]+-\\d+/|[-#]?\\d*$", "");
            String[] fields = line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
            seconds.merge(name, Long.parseLong(fields[USER_TICKS]) / TICKS_A_SECOND, Double::sum);
            seconds.merge(
                    name + " in the kernel", Long.parseLong(fields[USER_TICKS + 1]) / TICKS_A_SECOND, Double::sum);
        } catch (IOException _) {
            // The thread has ended.
        }
    }

    /** In cores, the busiest first. */
    String since(ThreadTimes earlier, double elapsed) {
        Map<String, Double> cores = new HashMap<>();
        seconds.forEach((name, used) -> cores.put(name, (used - earlier.seconds.getOrDefault(name, 0.0)) / elapsed));
        return cores.entrySet().stream()
                .filter(each -> each.getValue() >= 0.01)
                .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                .map(each -> "%s %.2f".formatted(each.getKey(), each.getValue()))
                .collect(Collectors.joining(", "));
    }
}
