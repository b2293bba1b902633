package io.freshet.e2e.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Runs the queries of sqllogictest as views. {@code -Dsqllogictest=REGEX} chooses the files, and also makes Maven fetch
 * them, which is 110 MB. {@code -Dsqllogictest.stride=N} takes one query in N. Its name keeps it out of a default run.
 */
class SqlLogicSuite {
    private static final int STRIDE = Integer.getInteger("sqllogictest.stride", 1);
    private static final int THREADS = Integer.getInteger("differential.threads", 2);

    private final LogicScript.Tally tally = new LogicScript.Tally();

    @Test
    void noAnswerIsWrongAndHardlyAnyQueryIsRefused() throws Exception {
        JarFile jar = ((JarURLConnection)
                        SqlLogicSuite.class.getResource("/test/select1.test").openConnection())
                .getJarFile();
        Pattern chosen = Pattern.compile(System.getProperty("sqllogictest"));
        Queue<JarEntry> files = jar.stream()
                .filter(entry -> entry.getName().endsWith(".test")
                        && chosen.matcher(entry.getName()).find())
                .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
        Callable<Void> task = () -> runFiles(jar, files);
        try (ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
            for (Future<Void> done : threads.invokeAll(Collections.nCopies(THREADS, task))) {
                done.get();
            }
        }
        long refused = tally.refused.values().stream().mapToLong(count -> count).sum();
        System.out.printf(
                "%d right, %d wrong, %d refused: %s%n", tally.right, tally.wrong.size(), refused, tally.refused);
        assertThat(tally.wrong.stream()
                        .sorted(Comparator.comparingInt(String::length))
                        .limit(20)
                        .collect(Collectors.joining("\n")))
                .isEmpty();
        assertThat(refused * 100).isLessThan(tally.right);
    }

    private Void runFiles(JarFile jar, Queue<JarEntry> files) throws SQLException, IOException {
        try (Oracle oracle = new Oracle()) {
            for (JarEntry file = files.poll(); file != null; file = files.poll()) {
                try (InputStream text = jar.getInputStream(file)) {
                    tally.add(LogicScript.run(new String(text.readAllBytes(), StandardCharsets.UTF_8), STRIDE, oracle));
                }
            }
        }
        return null;
    }
}
