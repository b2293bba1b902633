package io.freshet.e2e.watch;

import io.freshet.e2e.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The names of metrics. */
final class Metrics {
    private static final Pattern NAME = Pattern.compile("\\bfreshet_\\w+");

    private Metrics() {}

    /** Those that the dashboard, the alerts and the manual speak of. */
    static Set<String> named() throws IOException {
        Set<String> names = new TreeSet<>();
        for (String file :
                List.of("deploy/grafana-dashboard.json", "deploy/alerts.yml", "docs/operations/monitoring.md")) {
            names.addAll(in(Files.readString(Program.ROOT.resolve(file))));
        }
        return names;
    }

    static Set<String> in(String text) {
        return NAME.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
    }
}
