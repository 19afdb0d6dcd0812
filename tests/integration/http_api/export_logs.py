"""Logs through OpenTelemetry's SDK, which the environment configures. Its argument is the number of records."""

import logging
import sys

from opentelemetry.exporter.otlp.proto.http._log_exporter import OTLPLogExporter
from opentelemetry.sdk._logs import LoggerProvider, LoggingHandler
from opentelemetry.sdk._logs.export import BatchLogRecordProcessor
from opentelemetry.sdk.trace import TracerProvider

provider = LoggerProvider()
provider.add_log_record_processor(BatchLogRecordProcessor(OTLPLogExporter()))
logger = logging.getLogger("train")
logger.addHandler(LoggingHandler(logger_provider=provider))
with TracerProvider().get_tracer("train").start_as_current_span("epoch") as span:
    print(f"{span.get_span_context().trace_id:032x}")
    for step in range(int(sys.argv[1])):
        attributes = {"step": step, "loss": 1 / (step + 1), "shape": [2, 3], "storylog.kind": "probe"}
        logger.warning("step done é", extra=attributes)
provider.shutdown()
