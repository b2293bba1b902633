package io.freshet.e2e.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.freshet.e2e.Program;
import io.freshet.testkit.Tool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files for Prometheus and Grafana, as Prometheus's own tool judges them. */
class AlertsTest {
    @Test
    void alertsFireWhenTheyShould() {
        promtool("test", "rules", inRepository("testing/e2e/src/test/resources/io/freshet/e2e/watch/alerts-test.yml"));
    }

    @Test
    void theConfigurationIsValid() {
        promtool("check", "config", "--syntax-only", inRepository("deploy/prometheus.yml"));
    }

    @Test
    void theConfigurationSendsItsPasswordOnlyToVerifiedGateways() throws IOException {
        assertThat(Files.readAllLines(Program.ROOT.resolve("deploy/prometheus.yml")))
                .map(String::strip)
                .contains("scheme: https", "ca_file: ca.crt")
                .noneMatch(line -> line.contains("insecure_skip_verify"));
    }

    @Test
    void everyQueryOfTheDashboardIsValid(@TempDir Path scratch) throws IOException {
        ObjectMapper json = new ObjectMapper();
        List<Map<String, String>> rules = json
                .readTree(Program.ROOT.resolve("deploy/grafana-dashboard.json").toFile())
                .findValuesAsText("expr")
                .stream()
                .map(query -> Map.of("record", "query", "expr", query.replace("$__rate_interval", "1m")))
                .toList();
        Path file = scratch.resolve("rules.yml");
        Files.write(file, json.writeValueAsBytes(Map.of("groups", List.of(Map.of("name", "all", "rules", rules)))));

        assertThat(rules).isNotEmpty();
        promtool("check", "rules", "--lint=none", file.toString());
    }

    private static String inRepository(String file) {
        return Program.ROOT.resolve(file).toString();
    }

    private static void promtool(String... arguments) {
        Program.run(Stream.concat(Stream.of(Tool.PROMTOOL.path()), Stream.of(arguments))
                        .toList())
                .succeeded();
    }
}
