package io.freshet.runtime.roll;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a process has used. */
public record Footprint(long cpuMillis, long residentBytes) {
    private static final Pattern RESIDENT_KB = Pattern.compile("VmRSS:\\s*(\\d+)");

    /** Zeros stand for what can't be read, because the process has just ended or this isn't Linux. */
    public static Footprint of(ProcessHandle process) {
        long cpuMillis = process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
        try {
            Matcher line = RESIDENT_KB.matcher(Files.readString(Path.of("/proc/" + process.pid() + "/status")));
            return new Footprint(cpuMillis, line.find() ? Long.parseLong(line.group(1)) << 10 : 0);
        } catch (IOException e) {
            return new Footprint(cpuMillis, 0);
        }
    }
}
