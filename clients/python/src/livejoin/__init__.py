"""Live SQL results from livejoin, for asyncio."""

from .client import LiveClient, LiveError, Token
from .result import Result, ResumeState, Row, Version

__all__ = ["LiveClient", "LiveError", "Result", "ResumeState", "Row", "Token", "Version"]
