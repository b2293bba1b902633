package io.freshet.controller.protocol;

import io.freshet.catalog.ViewDef;
import io.freshet.core.codec.Codec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/** View definitions that are encoded and compressed once, because the leader sends them to hundreds of workers. */
public record PackedViews(byte[] bytes) {
    private static final Codec<Views> CODEC = Codec.of(Views.class);

    private record Views(List<ViewDef> definitions) {}

    public static PackedViews of(List<ViewDef> definitions) {
        byte[] encoded = CODEC.encode(new Views(definitions));
        return new PackedViews(readAll(new DeflaterInputStream(new ByteArrayInputStream(encoded))));
    }

    public List<ViewDef> unpack() {
        return CODEC.decode(readAll(new InflaterInputStream(new ByteArrayInputStream(bytes))))
                .definitions();
    }

    private static byte[] readAll(InputStream stream) {
        try (stream) {
            return stream.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
