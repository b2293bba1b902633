package io.freshet.flink;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.ConfigurationUtils;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.Table;
import org.apache.flink.table.api.TableDescriptor;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;

/** Sets up Flink jobs whose results go to {@link Tally tallies}. */
public final class Jobs {
    private Jobs() {}

    /** A local cluster with an empty database for sinks. The settings override those in {@code flink.properties}. */
    public static StreamTableEnvironment environment(Map<String, String> settings) throws IOException {
        Properties properties = new Properties();
        try (InputStream in = Jobs.class.getResourceAsStream("/flink.properties")) {
            properties.load(in);
        }
        properties.putAll(settings);
        Configuration configuration = ConfigurationUtils.createConfiguration(properties);
        StreamTableEnvironment sql =
                StreamTableEnvironment.create(StreamExecutionEnvironment.createLocalEnvironment(configuration));
        sql.getConfig().addConfiguration(configuration);
        sql.executeSql("CREATE DATABASE sinks");
        return sql;
    }

    /** Makes a sink for these rows, and returns its name. */
    public static String sink(StreamTableEnvironment sql, String view, Table rows) {
        Schema schema = Schema.newBuilder()
                .fromRowDataType(rows.getResolvedSchema().toPhysicalRowDataType())
                .build();
        sql.createTemporaryTable(
                "sinks." + view,
                TableDescriptor.forConnector("lumen").schema(schema).build());
        return "sinks." + view;
    }

    /** The CPU time of all this process's threads so far. */
    public static long cpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    /** Reads arguments of the form {@code name=value}. */
    public static Map<String, String> settings(String[] arguments, int first) {
        return Arrays.stream(arguments, first, arguments.length)
                .map(setting -> setting.split("=", 2))
                .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1]));
    }

    /** Flink's threads would keep the process alive after this one failed. */
    public static void exitOnFailure() {
        Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> {
            failure.printStackTrace();
            System.exit(1);
        });
    }
}
