package io.freshet.testkit;

import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs tests in a JVM like this one, with properties that the code reads only once. */
public final class OwnJvm {
    private OwnJvm() {}

    /**
     * Throws with their failures unless some tests ran, and all passed.
     *
     * @param folder an empty one, for the JVM's output
     * @param tests each as {@code CLASS} or {@code CLASS#METHOD+METHOD}
     */
    public static void pass(Path folder, Map<String, ?> properties, String... tests)
            throws IOException, InterruptedException {
        Path runner = Path.of(System.getProperty("freshet.root"), "testing/testkit/target/test-classes");
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        properties.forEach((name, value) -> command.add("-D" + name + "=" + value));
        // These come later, so that a property given for the whole run wins.
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.add("-Dfreshet.root=" + System.getProperty("freshet.root"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path") + File.pathSeparator + runner));
        command.addAll(List.of("io.freshet.testkit.ClassRunner", folder.toString()));
        command.addAll(List.of(tests));
        Process jvm = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("output").toFile())
                .start();
        try {
            if (jvm.waitFor() != 0) {
                throw new AssertionError("The JVM ended badly:\n" + Files.readString(folder.resolve("output")));
            }
        } finally {
            jvm.destroy();
        }
        List<String> events = Files.readAllLines(folder.resolve("events"));
        if (events.stream().anyMatch(event -> event.startsWith("failed "))
                || events.stream().noneMatch(event -> event.startsWith("passed "))) {
            throw new AssertionError(String.join("\n", events) + "\n" + Files.readString(folder.resolve("failures")));
        }
    }
}
