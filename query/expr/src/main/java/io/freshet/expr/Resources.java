package io.freshet.expr;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Check;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;

/** Reads the tables that are kept beside the classes. */
public final class Resources {
    private Resources() {}

    public static List<String> lines(Class<?> owner, String name) {
        try (InputStream text = Check.notNull(owner.getResourceAsStream(name), name)) {
            return new String(text.readAllBytes(), UTF_8).lines().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
