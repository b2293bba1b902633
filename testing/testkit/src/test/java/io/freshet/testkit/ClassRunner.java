package io.freshet.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * A test JVM of {@code ./check}. It takes a folder, and then classes, each as {@code NAME} or {@code NAME#METHOD+METHOD}.
 * It writes each outcome to the folder's {@code events} as it comes, and stack traces to {@code failures}. It judges nothing.
 */
public final class ClassRunner implements TestExecutionListener {
    private final String className;
    private final PrintStream events;
    private final PrintStream failures;

    private ClassRunner(String className, PrintStream events, PrintStream failures) {
        this.className = className;
        this.events = events;
        this.failures = failures;
    }

    public static void main(String[] arguments) throws IOException {
        Path folder = Path.of(arguments[0]);
        int status = 1;
        try (PrintStream events = new PrintStream(folder.resolve("events").toFile(), UTF_8);
                PrintStream failures =
                        new PrintStream(folder.resolve("failures").toFile(), UTF_8)) {
            try {
                for (String selection : List.of(arguments).subList(1, arguments.length)) {
                    List<String> words = List.of(selection.split("[#+]"));
                    new ClassRunner(words.getFirst(), events, failures).run(words.subList(1, words.size()));
                }
                status = 0;
            } catch (RuntimeException | Error e) {
                e.printStackTrace(failures);
            }
        }
        // Threads that tests leave behind would keep the JVM alive.
        System.exit(status);
    }

    private void run(List<String> methods) {
        PostDiscoveryFilter named = test -> FilterResult.includedIf(methods.isEmpty()
                || (test.getSource().orElse(null) instanceof MethodSource method
                        && methods.contains(method.getMethodName())));
        long began = System.nanoTime();
        LauncherFactory.create()
                .execute(
                        LauncherDiscoveryRequestBuilder.request()
                                .selectors(DiscoverySelectors.selectClass(className))
                                .filters(named)
                                .build(),
                        this);
        write("ended", Long.toString(Duration.ofNanos(System.nanoTime() - began).toMillis()));
    }

    @Override
    public void executionSkipped(TestIdentifier test, String reason) {
        write("skipped", test.getLegacyReportingName() + ": " + reason);
    }

    @Override
    public void executionFinished(TestIdentifier test, TestExecutionResult result) {
        String name = test.getLegacyReportingName();
        switch (result.getStatus()) {
            case SUCCESSFUL -> {
                if (test.isTest()) {
                    write("passed", name);
                }
            }
            case ABORTED ->
                executionSkipped(
                        test, result.getThrowable().map(Throwable::getMessage).orElse("aborted"));
            case FAILED -> {
                write("failed", name);
                failures.println(className + " " + name + " " + test.getDisplayName());
                result.getThrowable().ifPresent(cause -> cause.printStackTrace(failures));
            }
        }
    }

    private void write(String event, String detail) {
        events.println(event + " " + className + " " + detail.replaceAll("\\R", " "));
    }
}
