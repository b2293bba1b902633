package io.freshet.runtime.real;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Keeps another process stopped until this is closed or its own process ends, however that happens. The kernel does the waking:
 * either end of a pipe is set to send that process SIGCONT when the other end closes.
 */
public final class ProcessStop implements Closeable {
    private static final int SIGCONT = 18;
    private static final int SIGSTOP = 19;
    private static final int F_SETFL = 4;
    private static final int F_SETOWN = 8;
    private static final int F_SETSIG = 10;
    private static final int O_ASYNC = 0x2000;
    private static final int O_CLOEXEC = 0x80000;

    private static final MethodHandle PIPE = Libc.function("pipe2", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle KILL = Libc.function("kill", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    private static final MethodHandle CLOSE = Libc.function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle FCNTL = Libc.function(
            "fcntl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT), Linker.Option.firstVariadicArg(2));

    private final int pid;
    private int[] ends = {};

    /** Sends the signal. The process's threads stop soon afterwards. */
    public ProcessStop(long process) throws IOException {
        pid = Math.toIntExact(process);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment pipe = arena.allocate(JAVA_INT, 2);
            call(PIPE, pipe, O_CLOEXEC);
            ends = pipe.toArray(JAVA_INT);
            for (int end : ends) {
                call(FCNTL, end, F_SETOWN, pid);
                call(FCNTL, end, F_SETSIG, SIGCONT);
                call(FCNTL, end, F_SETFL, O_ASYNC);
            }
            call(KILL, pid, SIGSTOP);
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        int[] open = ends;
        ends = new int[0];
        for (int end : open) {
            call(CLOSE, end);
        }
    }

    private void call(MethodHandle function, Object... arguments) throws IOException {
        int status;
        try {
            status = (int) function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IOException(e);
        }
        if (status < 0) {
            throw new IOException("process " + pid + " can't be signalled");
        }
    }
}
