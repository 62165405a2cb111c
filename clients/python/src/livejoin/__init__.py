"""Live SQL results from livejoin, for asyncio."""

from .client import LiveClient, Token
from .connection import LiveError
from .result import Result, ResumeState, Row, Version

__all__ = ["LiveClient", "LiveError", "Result", "ResumeState", "Row", "Token", "Version"]
