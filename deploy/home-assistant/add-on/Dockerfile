# DOCS.md says how to make source.tar.gz.
FROM docker.io/library/debian:12-slim AS build
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates gcc libc6-dev python3-dev python3-venv
ADD source.tar.gz /opt/source/
RUN /usr/bin/python3 -m venv /opt/hushgrid
RUN /opt/hushgrid/bin/pip install -c /opt/source/requirements.txt /opt/source
# The proof's native module is optional to setuptools, so a build that lacks it would not fail by itself.
RUN /opt/hushgrid/bin/python -c 'import hushgrid.proof._native'
COPY run.py /opt/hushgrid/

FROM docker.io/library/debian:12-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates python3 tzdata && rm -rf /var/lib/apt/lists
COPY --from=build /opt/hushgrid /opt/hushgrid
CMD ["/opt/hushgrid/bin/python", "/opt/hushgrid/run.py", "/data/options.json", "/config", "0.0.0.0:8480"]
