package io.freshet.runtime.real;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Scanner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class HeapPagesTest {
    private static final int LIVE_MB = 100;

    @Test
    void aMarkingEnlargesTheHeapAndTheNewPagesAreSupplied() throws IOException, InterruptedException {
        Process jvm = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:+UseG1GC",
                        "-Xms16m",
                        "-Xmx1g",
                        "-XX:MaxNewSize=16m",
                        "-XX:+ExplicitGCInvokesConcurrent",
                        "-XX:MinHeapFreeRatio=5",
                        "-XX:MaxHeapFreeRatio=10",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Node.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (Scanner megabytes = new Scanner(jvm.getInputStream(), UTF_8)) {
            assertThat(megabytes.nextLong()).as("the heap with room").isGreaterThan(3 * LIVE_MB);
            assertThat(megabytes.nextLong()).as("what became resident").isGreaterThan(LIVE_MB * 3 / 2);
            assertThat(megabytes.nextLong()).as("the heap without room").isLessThan(2 * LIVE_MB);
        }
        assertThat(jvm.waitFor()).isZero();
    }

    static final class Node {
        private static final byte[][] LIVE = new byte[LIVE_MB << 4][];

        private Node() {}

        public static void main(String[] arguments) throws IOException {
            for (int page = 0; page < LIVE.length; page++) {
                LIVE[page] = new byte[64_000];
            }
            FreeRatios ratios = new FreeRatios(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class));
            ratios.mark(0);
            ratios.mark(75);
            System.out.println(Runtime.getRuntime().totalMemory() >> 20);
            long before = residentMb();
            new HeapPages(Runnable::run, 16 << 20).supply();
            System.out.println(residentMb() - before);
            ratios.mark(0);
            System.out.println(Runtime.getRuntime().totalMemory() >> 20);
        }

        private static long residentMb() throws IOException {
            String status = Files.readString(Path.of("/proc/self/status"));
            return Long.parseLong(status.replaceFirst("(?s).*RssAnon:\\s*(\\d+).*", "$1")) >> 10;
        }
    }
}
