package io.freshet.gateway.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/** The headers of a request, of which there may be only so many. A short one takes thirty times its length in memory. */
final class FewHeaders extends DefaultHttpHeaders {
    static final int MAX_HEADERS = 100;

    static final HttpHeadersFactory FACTORY = new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
            return new FewHeaders();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
            return new FewHeaders();
        }
    };

    @Override
    public HttpHeaders add(CharSequence name, Object value) {
        if (size() >= MAX_HEADERS) {
            throw new TooLongHttpHeaderException("too many headers");
        }
        return super.add(name, value);
    }
}
