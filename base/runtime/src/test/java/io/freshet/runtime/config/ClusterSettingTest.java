package io.freshet.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterSettingTest {
    private final ClusterConfig config = ClusterConfig.of(List.of(NodeSpec.worker(1, "a", 1)));

    @ParameterizedTest
    @CsvSource({"5, 5", "2GB, 2147483648", "2 gb, 2147483648", "1.5MiB, 1572864", "8g, 8589934592", "64kB, 65536"})
    void sizesTakeUnits(String text, long bytes) {
        assertThat(given("source.data_bytes", text).get(ClusterSetting.SOURCE_DATA_BYTES))
                .isEqualTo(bytes);
    }

    @Test
    void aBareNumberIsInTheUnitOfItsName() {
        assertThat(given("worker.memory_mb", "3").get(ClusterSetting.WORKER_MEMORY_BYTES))
                .isEqualTo(3L << 20);
        assertThat(given("worker.memory_mb", "1GB").get(ClusterSetting.WORKER_MEMORY_BYTES))
                .isEqualTo(1L << 30);
        assertThat(given("source.retention_seconds", "20").get(ClusterSetting.SOURCE_RETENTION))
                .hasSeconds(20);
        assertThat(given("source.retention_seconds", "1.5h").get(ClusterSetting.SOURCE_RETENTION))
                .hasMinutes(90);
        assertThat(config.get(ClusterSetting.SOURCE_RETENTION)).hasMinutes(15);
    }

    @ParameterizedTest
    @CsvSource({
        "source.data_byte, 5, the nearest is source.data_bytes",
        "standby, 0, the nearest is standbys",
        "java_options.wroker, -Xmx1g, there is no setting",
        "source.data_bytes, 2s, must be a size",
        "source.data_bytes, -1, must be a size",
        "source.data_bytes, 9999999999TB, must be a size",
        "source.data_bytes, '', must be a size",
        "standbys, 0.5, must be a whole number from 0 to 100",
        "gateway.loops, 0, from 1 to 1024",
        "moments.interval_ms, 0, from 1ms",
        "moments.interval_ms, 2MB, must be a time",
        "gateway.throttle, false, 'one of on, off'"
    })
    void aMistakeIsNamed(String name, String text, String complaint) {
        assertThatThrownBy(() -> given(name, text)).hasMessageContaining(name).hasMessageContaining(complaint);
    }

    @Test
    void javaOptionsAreForAllOrARoleOrANode() {
        for (String whom : List.of("worker", "worker-1", "orders-r3")) {
            assertThat(given("java_options." + whom, "-Xmx1g").get(ClusterSetting.javaOptionsOf(whom)))
                    .isEqualTo("-Xmx1g");
        }
    }

    private ClusterConfig given(String name, String text) {
        return config.withSetting(name, text).checked();
    }
}
