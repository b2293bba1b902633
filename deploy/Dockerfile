# In an unpacked release: docker build --file deploy/Dockerfile --tag freshet:0.5.1 .
FROM eclipse-temurin:25-jre
COPY freshet LICENSE /opt/freshet/
COPY scripts/tools.sh /opt/freshet/scripts/
COPY lib /opt/freshet/lib
# The archive of shared classes can't be made later, on a file system that is read-only.
RUN FRESHET_PREPARE=1 /opt/freshet/freshet --version && chmod -R a+rX /opt/freshet \
    && useradd --uid 10001 --user-group --home-dir /var/lib/freshet --create-home freshet
USER 10001
ENTRYPOINT ["/opt/freshet/freshet"]
