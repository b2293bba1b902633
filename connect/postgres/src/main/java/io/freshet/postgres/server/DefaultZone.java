package io.freshet.postgres.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.catalog.ServerUrl;
import io.freshet.runtime.config.ClusterConfig;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Properties;
import javax.net.SocketFactory;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.v3.ConnectionFactoryImpl;
import org.postgresql.core.v3.QueryExecutorImpl;
import org.postgresql.jdbc.SslMode;
import org.postgresql.util.HostSpec;

/**
 * Finds the time zone that a database gives a client which chooses none. The driver always chooses one as it logs in, and
 * after that only a superuser can see the server's. So this goes through the driver's steps with a first message of its own.
 */
public final class DefaultZone {
    private static final int TIMEOUT_MILLIS = 2000;
    private static final int BUFFER_BYTES = 8192;
    private static final int PROTOCOL = 3 << 16;

    private DefaultZone() {}

    public static String of(ServerUrl server, ClusterConfig config) throws SQLException {
        Properties properties = Urls.properties(server, config);
        byte[] startup = String.join(
                        "\0",
                        "user\0" + server.user(),
                        "database\0" + server.database(),
                        "options\0" + properties.getProperty("options", ""),
                        "application_name\0freshet",
                        "client_encoding\0UTF8",
                        "DateStyle\0ISO",
                        "\0")
                .getBytes(UTF_8);
        HostSpec address = new HostSpec(server.host(), server.port());
        try (PGStream plain = new PGStream(SocketFactory.getDefault(), address, TIMEOUT_MILLIS, BUFFER_BYTES);
                PGStream stream =
                        (PGStream) step("enableSSL", plain, SslMode.of(properties), properties, TIMEOUT_MILLIS)) {
            stream.setNetworkTimeout(TIMEOUT_MILLIS);
            stream.sendInteger4(2 * Integer.BYTES + startup.length);
            stream.sendInteger4(PROTOCOL);
            stream.send(startup);
            stream.flush();
            step("doAuthentication", stream, server.host(), server.user(), properties);
            QueryExecutor session = new QueryExecutorImpl(stream, TIMEOUT_MILLIS, properties);
            String zone = String.valueOf(session.getParameterStatus("TimeZone"));
            stream.sendChar('X');
            stream.sendInteger4(Integer.BYTES);
            stream.flush();
            return zone;
        } catch (IOException e) {
            throw new SQLException(e);
        }
    }

    private static Object step(String name, Object... arguments) throws SQLException {
        try {
            Method method = Arrays.stream(ConnectionFactoryImpl.class.getDeclaredMethods())
                    .filter(each -> each.getName().equals(name))
                    .findFirst()
                    .orElseThrow(NoSuchMethodException::new);
            method.setAccessible(true);
            return method.invoke(null, arguments);
        } catch (InvocationTargetException e) {
            throw new SQLException(e.getCause());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this is not the driver that Freshet was built with", e);
        }
    }
}
