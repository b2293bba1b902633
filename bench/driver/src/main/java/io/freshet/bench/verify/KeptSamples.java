package io.freshet.bench.verify;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.freshet.core.Frontier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Samples that only all the drivers' histories together can judge. They are kept in the folder of one, which may then be moved. */
public final class KeptSamples {
    private static final String FILE = "samples.json";
    private static final ObjectMapper JSON = new ObjectMapper();

    /** @param rows null for a whole view, which has a file of its own */
    private record Kept(
            Sample.Origin origin,
            String view,
            @Nullable Filter filter,
            String frontier,
            @Nullable Map<String, Long> rows) {}

    private KeptSamples() {}

    public static void write(History history, List<Sample> samples) throws IOException {
        Files.writeString(fileOf(history), text(samples));
    }

    public static String text(List<Sample> samples) throws IOException {
        return JSON.writeValueAsString(samples.stream()
                .map(sample -> new Kept(
                        sample.origin(),
                        sample.view(),
                        sample.filter(),
                        sample.frontier().toString(),
                        sample.rows() instanceof Bag bag ? counts(bag) : null))
                .toList());
    }

    public static List<Sample> read(History history) throws IOException {
        return parse(Files.readString(fileOf(history)), history);
    }

    /** The files of any whole views are in this history's folder. */
    public static List<Sample> parse(String text, History history) throws IOException {
        return Arrays.stream(JSON.readValue(text, Kept[].class))
                .map(kept -> new Sample(
                        kept.origin,
                        kept.view,
                        kept.filter,
                        Frontier.parse(kept.frontier),
                        kept.rows == null ? new Seen.InFile(history.viewFile(kept.view)) : bag(kept.rows)))
                .toList();
    }

    private static Path fileOf(History history) {
        return history.directory().resolve(FILE);
    }

    private static Map<String, Long> counts(Bag bag) {
        Map<String, Long> counts = new HashMap<>();
        bag.forEach(counts::put);
        return counts;
    }

    private static Bag bag(Map<String, Long> counts) {
        Bag bag = new Bag();
        counts.forEach(bag::add);
        return bag;
    }
}
