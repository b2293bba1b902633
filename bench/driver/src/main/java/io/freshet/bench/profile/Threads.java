package io.freshet.bench.profile;

import io.freshet.bench.measure.NodeProcess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Follows every thread of some processes, and charges what they do to a {@link Span}. */
final class Threads {
    /** Only threads that ran for this share of the time between two scans are asked what they wait for. */
    private static final double WORKING = 0.005;

    private static final Proc.Cpu NO_CPU = new Proc.Cpu("", 0, 0);

    /** What a thread is for. */
    enum Job {
        COLLECTOR,
        COMPILER,
        /** It has been seen waiting for sockets, so its time in the kernel is mostly theirs. */
        LOOP,
        OTHER
    }

    /** One thread, with its counters at the last scan. */
    static final class Followed {
        final NodeProcess process;
        final Path folder;
        Job job = Job.OTHER;
        Proc.Cpu cpu = NO_CPU;
        Proc.Scheduled scheduled = new Proc.Scheduled(0, 0);

        Followed(NodeProcess process, Path folder) {
            this.process = process;
            this.folder = folder;
        }
    }

    private final Proc proc;
    private final Map<Long, Proc.Cpu> processes = new HashMap<>();
    private Map<Path, Followed> threads = new HashMap<>();
    private final List<Followed> working = new ArrayList<>();

    Threads(Proc proc) {
        this.proc = proc;
    }

    /** Charges all that the counters have gained since the last scan, which was so long ago. */
    void scan(List<NodeProcess> running, long nanos, Span span) {
        Map<Path, Followed> alive = new HashMap<>();
        working.clear();
        for (NodeProcess process : running) {
            Path folder = proc.process(process.pid());
            // A process's own counters keep the time of the threads that have ended.
            Proc.cpu(folder).ifPresent(now -> {
                Proc.Cpu before = processes.getOrDefault(process.pid(), NO_CPU);
                processes.put(process.pid(), now);
                span.addProcess(
                        process, now.userNanos() - before.userNanos(), now.kernelNanos() - before.kernelNanos());
            });
            for (Path each : Proc.threads(folder)) {
                Followed thread = threads.computeIfAbsent(each, _ -> new Followed(process, each));
                alive.put(each, thread);
                Proc.scheduled(each)
                        .filter(now -> !now.equals(thread.scheduled))
                        .ifPresent(now -> charge(thread, now, nanos, span));
            }
        }
        threads = alive;
    }

    /** Takes what each working thread is doing now to stand for so long. */
    void glance(long nanos, Span span) {
        for (Followed thread : working) {
            Proc.sleepsIn(thread.folder).map(Sleep::in).ifPresent(sleep -> {
                thread.job = sleep == Sleep.MESSAGES ? Job.LOOP : thread.job;
                span.addSleep(thread, sleep, nanos);
            });
        }
    }

    private void charge(Followed thread, Proc.Scheduled now, long nanos, Span span) {
        Proc.Cpu cpu = Proc.cpu(thread.folder).orElse(thread.cpu);
        if (thread.job == Job.OTHER) {
            thread.job = jobOf(cpu.name());
        }
        long ran = now.runningNanos() - thread.scheduled.runningNanos();
        span.addThread(
                thread,
                new Proc.Scheduled(ran, now.queuedNanos() - thread.scheduled.queuedNanos()),
                new Proc.Cpu(
                        cpu.name(),
                        cpu.userNanos() - thread.cpu.userNanos(),
                        cpu.kernelNanos() - thread.cpu.kernelNanos()));
        thread.scheduled = now;
        thread.cpu = cpu;
        if (ran > WORKING * nanos && thread.job != Job.COLLECTOR && thread.job != Job.COMPILER) {
            working.add(thread);
        }
    }

    /** By the names that HotSpot gives its own threads. */
    private static Job jobOf(String name) {
        if (name.contains(" Compiler")) {
            return Job.COMPILER;
        }
        return Stream.of("GC Thread", "G1 ", "VM Thread", "ZWorker", "ZDriver").anyMatch(name::startsWith)
                ? Job.COLLECTOR
                : Job.OTHER;
    }
}
