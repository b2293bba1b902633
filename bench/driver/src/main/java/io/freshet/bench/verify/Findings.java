package io.freshet.bench.verify;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The evidence of one run: samples that wait for the oracle, and answers that are known to be wrong. */
public final class Findings {
    private static final int MAX_EXAMPLES = 20;

    private final List<Sample> samples = new ArrayList<>();
    private final List<String> examples = new ArrayList<>();
    private long wrong;
    private long phantoms;

    public synchronized void sample(Sample sample) {
        samples.add(sample);
    }

    /** Keeps one sample in this many. Whole views were chosen so before they were read. */
    public synchronized void thin(int every) {
        List<Sample> kept = IntStream.range(0, samples.size())
                .filter(i -> i % every == 0 || samples.get(i).origin() == Sample.Origin.WHOLE_VIEW)
                .mapToObj(samples::get)
                .toList();
        samples.clear();
        samples.addAll(kept);
    }

    /** Takes the samples of some views away. */
    public synchronized List<Sample> take(Predicate<String> views) {
        List<Sample> taken =
                samples.stream().filter(sample -> views.test(sample.view())).toList();
        samples.removeIf(sample -> views.test(sample.view()));
        return taken;
    }

    public synchronized void wrong(String description) {
        wrong++;
        if (examples.size() < MAX_EXAMPLES) {
            examples.add(description);
        }
    }

    /** A view that is empty at every real moment has shown a row. That is a wrong answer too. */
    public synchronized void phantom(String view, String row) {
        phantoms++;
        wrong("phantom in " + view + ": " + row);
    }

    public synchronized List<Sample> samples() {
        return List.copyOf(samples);
    }

    public synchronized long wrongCount() {
        return wrong;
    }

    public synchronized long phantomCount() {
        return phantoms;
    }

    public synchronized List<String> examples() {
        return List.copyOf(examples);
    }
}
