package io.freshet.e2e.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What Jazzer runs. The system property {@code fuzz.target} names the target. */
public final class GuidedFuzzer {
    private static Target target;

    private GuidedFuzzer() {}

    /** Writes the target's samples into a folder, for Jazzer to start from. */
    public static void main(String[] args) throws IOException {
        fuzzerInitialize();
        Path corpus = Files.createDirectories(Path.of(args[0]));
        List<byte[]> samples = target.samples();
        for (int i = 0; i < samples.size(); i++) {
            Files.write(corpus.resolve("sample-" + i), samples.get(i));
        }
    }

    public static void fuzzerInitialize() throws IOException {
        target = Target.named(System.getProperty("fuzz.target"));
        // Instrumenting the classes that a first input loads can take long enough to look like a hang.
        target.accepts(target.samples().getFirst());
    }

    public static void fuzzerTestOneInput(byte[] input) throws IOException {
        target.check(input);
    }
}
