package io.freshet.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A short run on real processes. It shares its machine with other tests, so it judges answers and not times. */
class FaultRunTest {
    private static final int PORTS = 40;

    @Test
    void everyAnswerIsRightWhileLeadersAndAWorkerFail(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        StringWriter output = new StringWriter();
        PrintWriter out = new PrintWriter(output, true);

        int status = new CommandLine(new Checker())
                .setOut(out)
                .setErr(out)
                .execute(
                        "--scale=0",
                        "--untimed",
                        "--dir=" + folder,
                        "--up=--workers=2",
                        "--up=--port=" + freePorts(),
                        "empty-disk:source-leader",
                        "kill:store-leader",
                        "pause:worker");

        assertThat(status).as(output.toString()).isZero();
        assertThat(output.toString()).contains("RESULT pause:worker", "EXACT", "REAL_MOMENT", "PASSED");
    }

    /** The first of a block of free ports, below those that outgoing connections take. */
    private static int freePorts() {
        return ThreadLocalRandom.current()
                .ints(10_000, 16_000)
                .filter(first -> IntStream.range(first, first + PORTS).allMatch(FaultRunTest::isFree))
                .findFirst()
                .orElseThrow();
    }

    private static boolean isFree(int port) {
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
