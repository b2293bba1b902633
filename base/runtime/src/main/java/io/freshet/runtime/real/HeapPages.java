package io.freshet.runtime.real;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.freshet.core.Check;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Has Linux supply the pages that G1 has added to the heap, before a loop or a pause comes to them. On a virtual machine a first touch
 * can take 2 ms for each megabyte, and all the threads that fill one region wait for the same page.
 */
final class HeapPages {
    /** One huge page. The heap can't change its size while one is being supplied. */
    private static final long PIECE_BYTES = 2 << 20;

    /** Together they stay ahead of a node that allocates a gigabyte a second. */
    private static final int THREADS_FOR_EDEN = 3;

    private final Executor executor;
    private final long youngBytes;
    private final AtomicInteger unmetCalls = new AtomicInteger();

    HeapPages(Executor executor, long youngBytes) {
        this.executor = executor;
        this.youngBytes = youngBytes;
    }

    /** Returns at once. G1 takes young regions from the top of the heap, and old ones from its bottom, so it works from both ends. */
    void supply() {
        if (!Libc.IS_PRESENT) {
            return;
        }
        AtomicLong passed = new AtomicLong();
        AtomicLong supplied = new AtomicLong();
        for (int thread = 0; thread < THREADS_FOR_EDEN; thread++) {
            executor.execute(() -> supplyFromTop(passed, supplied));
        }
        if (unmetCalls.getAndIncrement() == 0) {
            executor.execute(this::supplyFromBottom);
        }
    }

    private void supplyFromTop(AtomicLong passed, AtomicLong supplied) {
        while (supplied.get() < youngBytes) {
            long address = Linked.HEAP.end - passed.addAndGet(PIECE_BYTES);
            if (address < Linked.HEAP.start) {
                return;
            }
            supplied.addAndGet(populate(address) ? PIECE_BYTES : 0);
        }
    }

    private void supplyFromBottom() {
        for (int calls = unmetCalls.get(); calls > 0; calls = unmetCalls.addAndGet(-calls)) {
            for (long address = Linked.HEAP.start; address + PIECE_BYTES <= Linked.HEAP.end; address += PIECE_BYTES) {
                var _ = populate(address);
            }
        }
    }

    /** It changes no byte. It fails where the heap is only reserved, and everywhere before Linux 5.14. */
    private static boolean populate(long address) {
        try {
            return (int) Linked.MADVISE.invokeExact(address, PIECE_BYTES, Linked.POPULATE_WRITE) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("libc could not be called", e);
        }
    }

    private record Addresses(long start, long end) {
        static Addresses ofHeap() {
            try {
                String info = (String) ManagementFactory.getPlatformMBeanServer()
                        .invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "gcHeapInfo", null, null);
                Matcher range = Pattern.compile("\\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+)\\)")
                        .matcher(info);
                Check.that(range.find(), "the JVM names no addresses for its heap: %s", info);
                return new Addresses(Long.parseLong(range.group(1), 16), Long.parseLong(range.group(2), 16));
            } catch (JMException e) {
                throw new IllegalStateException("the JVM does not describe its heap", e);
            }
        }
    }

    /** These take a while, so only a process whose heap grows fast gets them. */
    private static final class Linked {
        static final int POPULATE_WRITE = 23;
        static final MethodHandle MADVISE =
                Libc.function("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        static final Addresses HEAP = Addresses.ofHeap();
    }
}
