package io.freshet.bench.profile;

import io.freshet.bench.measure.Clock;
import io.freshet.bench.measure.NodeProcess;
import io.freshet.bench.profile.Threads.Followed;
import io.freshet.bench.profile.Threads.Job;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What each role's threads did through one stretch of time. */
final class Span {
    /** A role that used less of a core is left out. */
    private static final double LEAST_CORES = 0.1;

    /** Linux counts CPU time too coarsely for a shorter span. */
    private static final double LEAST_SECONDS = 0.2;

    /** All in nanoseconds. */
    private static final class Role {
        long user;
        long kernel;
        long jvmUser;
        long jvmKernel;
        long collector;
        long compiler;
        long loopsKernel;
        long queued;
        long onDisk;
        final Map<Followed, Worked> threads = new HashMap<>();
    }

    private static final class Worked {
        String name = "";
        long running;
        long queued;
        final Map<Sleep, Long> sleeps = new EnumMap<>(Sleep.class);
    }

    private final String name;
    private final long began;
    private final Proc.Machine atStart;
    private final SortedMap<String, Role> roles = new TreeMap<>();

    Span(String name, long began, Proc.Machine atStart) {
        this.name = name;
        this.began = began;
        this.atStart = atStart;
    }

    void addProcess(NodeProcess process, long userNanos, long kernelNanos) {
        Role role = roleOf(process);
        role.user += userNanos;
        role.kernel += kernelNanos;
    }

    void addThread(Followed thread, Proc.Scheduled scheduled, Proc.Cpu cpu) {
        Role role = roleOf(thread.process);
        if (thread.job == Job.COLLECTOR || thread.job == Job.COMPILER) {
            role.jvmUser += cpu.userNanos();
            role.jvmKernel += cpu.kernelNanos();
            role.collector += thread.job == Job.COLLECTOR ? scheduled.runningNanos() : 0;
            role.compiler += thread.job == Job.COMPILER ? scheduled.runningNanos() : 0;
            return;
        }
        role.loopsKernel += thread.job == Job.LOOP ? cpu.kernelNanos() : 0;
        role.queued += scheduled.queuedNanos();
        Worked worked = role.threads.computeIfAbsent(thread, _ -> new Worked());
        worked.name = thread.process.node() + " `" + cpu.name() + "`";
        worked.running += scheduled.runningNanos();
        worked.queued += scheduled.queuedNanos();
    }

    void addSleep(Followed thread, Sleep sleep, long nanos) {
        Role role = roleOf(thread.process);
        role.onDisk += sleep == Sleep.DISK ? nanos : 0;
        if (sleep != Sleep.NONE) {
            role.threads.computeIfAbsent(thread, _ -> new Worked()).sleeps.merge(sleep, nanos, Long::sum);
        }
    }

    /** A table in Markdown, whose figures are cores, or threads that were waiting on average. */
    String text(long ended, Proc.Machine atEnd) {
        double nanos = (double) Math.max(1, ended - began);
        double seconds = nanos / Clock.SECOND;
        if (seconds < LEAST_SECONDS) {
            return String.format(Locale.ROOT, "%s, %.2f s.%n", name, seconds);
        }
        Proc.Machine machine = atEnd.minus(atStart);
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                """
                %s, %.1f s. Of the machine's cores %.1f were idle and %.1f withheld by its host. Each second its sockets carried \
                %.0f MB in %,.0f packets, and its disks took %.0f MB.

                | role | computing | sending | other kernel | collector | compiler | waiting for a core | for the disk | busiest thread |
                | --- | --- | --- | --- | --- | --- | --- | --- | --- |
                """,
                name,
                seconds,
                machine.idleNanos() / nanos,
                machine.stolenNanos() / nanos,
                machine.loopbackBytes() / 1e6 / seconds,
                machine.loopbackPackets() / seconds,
                machine.diskBytes() / 1e6 / seconds));
        roles.forEach((label, role) -> {
            if (role.user + role.kernel >= LEAST_CORES * nanos) {
                text.append(String.format(
                        Locale.ROOT,
                        "| %s | %.2f | %.2f | %.2f | %.2f | %.2f | %.2f | %.2f | %s |%n",
                        label,
                        Math.max(0, role.user - role.jvmUser) / nanos,
                        role.loopsKernel / nanos,
                        Math.max(0, role.kernel - role.loopsKernel - role.jvmKernel) / nanos,
                        role.collector / nanos,
                        role.compiler / nanos,
                        role.queued / nanos,
                        role.onDisk / nanos,
                        busiest(role, nanos)));
            }
        });
        return text.toString();
    }

    /** The time that it slept is exact, and is shared out by what it was seen waiting for. */
    private static String busiest(Role role, double nanos) {
        return role.threads.values().stream()
                .max(Comparator.comparingLong(worked -> worked.running))
                .map(worked -> {
                    double asleep = Math.max(0, 1 - (worked.running + worked.queued) / nanos);
                    long seen = worked.sleeps.values().stream()
                            .mapToLong(Long::longValue)
                            .sum();
                    return "%s: ran %s, core %s"
                                    .formatted(
                                            worked.name,
                                            percent(worked.running / nanos),
                                            percent(worked.queued / nanos))
                            + worked.sleeps.entrySet().stream()
                                    .filter(sleep -> asleep * sleep.getValue() / seen >= 0.01)
                                    .map(sleep ->
                                            ", " + sleep.getKey() + " " + percent(asleep * sleep.getValue() / seen))
                                    .collect(Collectors.joining());
                })
                .orElse("");
    }

    private static String percent(double share) {
        return Math.round(100 * share) + "%";
    }

    private Role roleOf(NodeProcess process) {
        return roles.computeIfAbsent(process.role(), _ -> new Role());
    }
}
