# From the top of the checkout: docker build -f deploy/Dockerfile -t medoid:0.8.0 .
ARG BASE=python:3.11-slim-bookworm

FROM $BASE AS build
ARG EXTRAS=s3
RUN apt-get update && apt-get install --yes --no-install-recommends g++ make
WORKDIR /source
COPY CMakeLists.txt README.md constraints.txt pyproject.toml scripts/fetch-etcd.sh ./
COPY src src
RUN python3 -m venv /opt/medoid \
    && PIP_CONSTRAINT=$PWD/constraints.txt /opt/medoid/bin/pip install --no-cache-dir ".[$EXTRAS]" \
    && sh fetch-etcd.sh /opt/medoid/bin

FROM $BASE
COPY --from=build /opt/medoid /opt/medoid
ENV PATH=/opt/medoid/bin:$PATH
RUN useradd --uid 7400 --no-create-home medoid
USER 7400
ENTRYPOINT ["medoid"]
