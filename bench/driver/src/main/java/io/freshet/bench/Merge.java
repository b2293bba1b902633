package io.freshet.bench;

import io.freshet.bench.data.Copy;
import io.freshet.bench.data.Firm;
import io.freshet.bench.data.Workload;
import io.freshet.bench.drive.BenchException;
import io.freshet.bench.verify.Findings;
import io.freshet.bench.verify.History;
import io.freshet.bench.verify.KeptSamples;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Makes one report of those of all a run's drivers, and judges the answers that none of them could judge alone. */
public final class Merge {
    /** What one driver has left: its report, and the folder of its history. */
    public record Part(Report report, Path folder) {
        public static Part read(Path folder) throws IOException {
            return new Part(Report.read(folder), folder);
        }
    }

    private Merge() {}

    public static Report of(List<Part> parts, PrintWriter out) throws IOException, SQLException {
        List<Copy> copies = parts.stream()
                .map(part -> part.report.copy())
                .sorted(Comparator.comparingInt(Copy::number))
                .toList();
        Copy first = copies.getFirst();
        if (!copies.equals(first.all())) {
            throw new BenchException("a run of %d copies needs one record of each, and these are of the copies %s"
                    .formatted(first.count(), copies.stream().map(Copy::number).toList()));
        }
        Report merged = parts.stream().map(Part::report).reduce(Report::with).orElseThrow();
        if (first.ofOneFirm()) {
            merged.addFirmWide(judgeFirmWide(parts, first, out));
        }
        return merged;
    }

    private static Findings judgeFirmWide(List<Part> parts, Copy any, PrintWriter out)
            throws IOException, SQLException {
        Findings findings = new Findings();
        List<History> histories = new ArrayList<>();
        for (Part part : parts) {
            histories.add(new History(part.folder, part.report.copy()));
            KeptSamples.read(histories.getLast()).forEach(findings::sample);
        }
        List<Workload.View> views = any.views(Workload.LUMEN).stream()
                .filter(view -> Firm.isFirmWide(view.name()))
                .toList();
        Bench.judge(Workload.LUMEN, histories, views, findings, out);
        return findings;
    }
}
