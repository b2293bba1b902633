package io.freshet.bench.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The CPU time and the peak resident memory of each role, from samples of its processes. */
public final class Cost {
    /** The role of the benchmark's own process. */
    public static final String DRIVER = "driver";

    private static final Pattern RESIDENT_KB = Pattern.compile("VmRSS:\\s*(\\d+)");

    private final Map<ProcessHandle, Duration> cpuAtLastSample = new HashMap<>();
    private final SortedMap<String, Double> cpuSeconds = new TreeMap<>();
    private final SortedMap<String, Long> peakMemoryMb = new TreeMap<>();

    /** Takes a sample of these processes, each with its role. CPU time counts from the first sample. */
    public synchronized void sample(Map<ProcessHandle, String> nodes) {
        boolean first = cpuAtLastSample.isEmpty();
        Map<ProcessHandle, String> roles = new HashMap<>(nodes);
        roles.put(ProcessHandle.current(), DRIVER);
        Map<String, Long> residentKb = new HashMap<>();
        roles.forEach((process, role) -> process.info().totalCpuDuration().ifPresent(cpu -> {
            Duration before = cpuAtLastSample.getOrDefault(process, first ? cpu : Duration.ZERO);
            cpuAtLastSample.put(process, cpu);
            cpuSeconds.merge(role, cpu.minus(before).toMillis() / 1000.0, Double::sum);
            residentKb.merge(role, residentKb(process), Long::sum);
        }));
        residentKb.forEach((role, kb) -> peakMemoryMb.merge(role, kb / 1024, Math::max));
    }

    /** The CPU seconds of each role divided by this many seconds, to a hundredth. */
    public synchronized SortedMap<String, Double> cpuSecondsPer(double seconds) {
        SortedMap<String, Double> shares = new TreeMap<>(cpuSeconds);
        shares.replaceAll((_, cpu) -> Math.round(100 * cpu / seconds) / 100.0);
        return shares;
    }

    public synchronized SortedMap<String, Long> peakMemoryMb() {
        return new TreeMap<>(peakMemoryMb);
    }

    private static long residentKb(ProcessHandle process) {
        try {
            Matcher line = RESIDENT_KB.matcher(Files.readString(Path.of("/proc/" + process.pid() + "/status")));
            return line.find() ? Long.parseLong(line.group(1)) : 0;
        } catch (IOException e) {
            return 0; // The process has just ended, or this isn't Linux.
        }
    }
}
