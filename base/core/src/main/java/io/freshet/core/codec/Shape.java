package io.freshet.core.codec;

import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How the values of one Java type are written and read. {@link RecordCode} calls it by the JDK's interfaces. */
interface Shape extends BiConsumer<@Nullable Object, Output>, Function<Input, @Nullable Object> {
    void write(@Nullable Object value, Output out);

    @Nullable
    Object read(Input in);

    @Override
    default void accept(@Nullable Object value, Output out) {
        write(value, out);
    }

    @Override
    default @Nullable Object apply(Input in) {
        return read(in);
    }
}
