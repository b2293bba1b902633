package io.freshet.core.codec;

/** A record that another {@link Replaces}. */
public interface EarlierForm<T> {
    T converted();
}
