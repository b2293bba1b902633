package io.freshet.e2e.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.freshet.e2e.Program;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** All of Lumen, very small, on real processes. It asks for right answers, and not for speed. */
class LumenTest {
    @Test
    void everyViewEqualsItsRecomputation() throws IOException {
        String output = Program.freshet(
                        "bench", "--scale", 0.005, "--workers", 2, "--warm-up", 0, "--seconds", 10, "--json")
                .succeeded();

        JsonNode report = new ObjectMapper().readTree(output.lines().toList().getLast());
        assertThat(report.get("wrong").asInt(-1)).isZero();
        assertThat(report.get("phantoms").asInt(-1)).isZero();
        assertThat(report.get("views_checked").asInt()).isEqualTo(600);
        assertThat(report.get("subscriber_sums_checked").asInt()).isGreaterThanOrEqualTo(600);
        assertThat(report.get("reads_checked").asInt()).isPositive();
        for (String figure :
                new String[] {"commits_per_s", "freshness_p99_ms", "freshness_max_ms", "commit_p99_ms", "read_p99_ms"
                }) {
            assertThat(report.get(figure).asDouble()).as(figure).isPositive();
        }
        assertThat(report.get("cores").fieldNames())
                .toIterable()
                .containsExactly("capture", "controller", "driver", "gateway", "replica", "source", "store", "worker");
    }
}
