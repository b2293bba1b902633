package io.freshet.core.codec;

import org.jspecify.annotations.Nullable;

/** How the values of one Java type are written and read. */
interface Shape {
    void write(@Nullable Object value, Output out);

    @Nullable
    Object read(Input in);
}
